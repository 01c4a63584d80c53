# pause-hangs

**Found by** an independent, model-run review, and confirmed by a test of the embedded node.

**How it showed.** After a resume that could not bind the node's address, `pause(1 s)` had not returned after 30 s.

**Cause.** Only a running incarnation served a pause. The loop that restarts a failed one looked for a stop request
alone, and went on opening the store.

**Fix.** That loop wakes for a pause too, and restarts through the same path. There is no cost.

**Test.** `HomeNodeTest.pausesNodeThatCannotRestart`.
