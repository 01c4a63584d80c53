# An upload congests a slow uplink until its ID is aborted

**Narrowed** to uplinks of about 100 kbit/s or less. Found in the simulator, by a test for [another bug](checked-appends-download-one-record-per-attempt.md). It was not run on real nodes.

**How it showed.** A client wrote 1 MiB to 7 owners over an uplink of 256 kbit/s with a queue of 250 ms. It was refused as `aborted` after 47 s, although its timeout was 5 minutes.

**Cause.** The transport keeps at least 2 chunks in flight to each peer, and 7 such windows exceed that uplink. `ValueUpload` took each overdue piece for one that is stuck at
its owner, and sent another. About half of the datagrams were dropped, also those that keep the ID open.

**Fix.** Once pieces time out at a majority of the owners, a further piece waits until the transport has under 11 KiB to send. A prompt delivery ends that.

| Uplink, kbit/s | Before, one seed | After, three seeds |
|---|---|---|
| 1,000 | 12 s | 12 s |
| 512 | 22 s | 22 to 28 s |
| 360 | 31 s | 40 to 44 s |
| 256 | Refused | 53 to 55 s |
| 128 | Refused | 92 to 100 s |
| 100 or 64 | Refused | Refused |

**Failed attempts.** Starting at the first overdue piece of a majority, before it times out, also committed at 100 kbit/s. But it took 22 s at 1 Mbit/s, which exceeds the default timeout.
Starting there only while the transport has 30 or 45 kB to send kept 13 s at 1 Mbit/s, but was refused at 64 kbit/s, and with 45 kB also at 128; one seed each.
At 32 kbit/s the minimum windows for the first pieces alone send over three times the uplink's rate, so the renewal of the ID stalls.

**What remains.** Up to three windows of pieces are in the transport before the first one times out. The fix to try is one congestion window for all connections of a host.

**Tests.** `LargeValueScenarioTest`: `commitsLargestTransactionOverCongestedUplink`, and the expected failure `commitsLargestTransactionOverUplinkOf32Kilobits`.
