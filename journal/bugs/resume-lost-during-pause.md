# resume-lost-during-pause

**Found by** an independent, model-run test of the embedded node.

**How it showed.** A `resume` that came while `pause` was still handing off shards left the node paused.

**Cause.** The pause was registered only after the handoffs, so `resume` found nothing to end.

**Fix.** It is registered first, and `resume` also ends its wait. A second concurrent `pause` now waits for the stop
too.

**Cost.** None.

**Test.** `HomeNodeTest.resumeEndsPauseThatIsStillHandingOff`.

**Left.** By reading only: a `pause` that starts just after `resume` has ended another can stop the node without a handoff, and
restart it once more afterwards. To its shards that is the restart of one owner.
