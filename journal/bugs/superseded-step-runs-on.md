# A superseded step of a call ran on

Naming the states of `TransactionCall` showed transitions that left the previous state's work running. No random run had
reached them. Each was reproduced with scripted owners, in `SupersededStepTest` and `TransactionCallTest`, and none on
real processes.

| Interleaving | Effect |
|---|---|
| The attempt that renews the ID meets a conflict while the commit waits for its admission | The admission and the backoff both run the commit: `IllegalStateException` |
| A check fails after an upload's early callback | The upload retransmits after the call has ended |
| That renewal fails while a member's rerun waits for its barrier | The request with the stale read is delegated again |
| A body commits while its snapshot is in progress | The snapshot is delivered during the commit |
| An optimistic commit finds a read stale, and the rerun declares a write that it omits | The rerun reads under locks and commits as if it had none: `IllegalStateException` |

The first four had one cause: each transition cancelled its own selection of timers. Now a new step or operation stops the
previous one. The last came from two flags for the read mode, one of whose four combinations had no meaning for a rerun.
`ReadMode` has the other three.
