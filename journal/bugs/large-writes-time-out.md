# Large writes timed out while one owner was down

Found by an independent, model-run load test.

**Symptom.** With one of three owners stopped, 5 to 9% of writes of 250 kB at 20 a second timed out. In
the simulator, at 50 a second and with a timeout of 2 s, 80 of 200 did.

**Cause.** Each upload started with no knowledge of the owners, and gave the stopped one some pieces to
forward. It repaired them only after 2.5 slow round trips. A client runs 2 MiB of uploads at a time, so
that delay limited its rate, and the rest waited until their timeouts.

**Fix.** The client remembers an owner that has answered nothing of an upload, and gives pieces to the
others. That owner still gets each offer, and its first answer restores it. In the simulator all 200
writes then commit.

**A second cause.** On three real nodes and 4 cores, with one node killed under 40 writes a second, 131 of
1,200 writes failed before that fix, and 7 and 3 in two runs after it. The last 3 began shortly before the
kill. A lock request names one holder of the value until its attempt ends. If the holder died while another
owner lacked a piece, that owner kept asking the dead one, and never voted. It now asks a co-owner once it
doubts the holder. The simulator shows this cause and its fix; the run on real nodes was not repeated.

**Slow reads.** The same test reported reads of up to 9 s with 3 of 7 owners at 50% loss. A reader downloaded all values from the first
owner to answer, and kept it while it delivered 27 kB/s in all. That rate suits one value, but in the simulator, with 20% loss at three
owners, 4 of 40 reads of 8 values of 250 kB timed out. An owner now serves at most 256 KiB of a read at a time. An idle owner that would take
under half of a download's age repeats it. In 320 such reads at 10 to 50% loss none failed, and the slowest took 6.9 s.

**Limit.** A read of one value has no second download to compare with. It keeps a source that delivers within half of the default timeout,
so it can still take 9 s. A second source for every slow download would double the traffic of a client whose own link is slow.

**Cost.** The first uploads after a failure still wait for the repair. A read of several values uses the lossy owners too: with round trips of
50 ms and 20% loss its median rose from 0.5 to 1.2 s, and its maximum fell from 16 to 1.7 s.

**Tests.** `UploadScenarioTest`, and `LargeValueScenarioTest.readsManyValuesWhileOwnersThatAnswerFirstAreSlow`.
