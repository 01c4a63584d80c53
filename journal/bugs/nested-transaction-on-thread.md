# nested-transaction-on-thread

Open in part. **Found by** an independent, model-run test of the Java client, from a limit that the journal admitted.

**How it showed.** A function read a key, and waited for another thread that added to the key through the same
client. Each nested commit reran the function, so the `add` was applied 21 times.

**Cause.** The check for nested transactions is a `ThreadLocal`.

**Fix.** The client cannot tell such a call from a concurrent one on a shared client, so it cannot reject it. It
breaks the loop in place of that. If a transaction of any client of the process starts after the function has read one of its keys,
and commits while the function runs its own code, the function is not rerun. The call is refused with `CONFLICT`, and
the nested transaction is applied once, as often as the program's one call ran it. The TypeScript client does the same
in a browser.

An `InheritableThreadLocal` was rejected. It misses existing pool threads, and a pool thread that happens to be created
inside a function would reject unrelated transactions.

A second Java client of the process was at first allowed one such commit, because applications' tests provoke a conflict that way. The rerun then
applied the `add` a second time. That exception is gone, and on the function's own thread a second client is rejected like the first.

**What is left.** The nested call is not rejected, so it commits while the function is refused. Each result is true.

**Failed attempt.** The nested call waited until the function had returned. Both then ended after the timeout of 20 s, and the
nested one was not applied. But an independent transaction on the same key was refused too, after 20 s, while a function of its client was blocked
for another reason. No rule can separate the two: in both runs a function reads a key and blocks, and another thread starts a transaction on that key.
A shared client must commit the independent one, so it commits the nested one.
Refusing both, as the attempt did, makes no answer truer: today the nested call reports the commit that it has, and the function the refusal that it has. No promise is broken.

**Cost.** A slow function with a real rival on its own client gets a retryable refusal in place of a rerun. A rival
normally waits for the function's read lock, so that takes a function slower than 3 slow round trips, or a member's,
which takes no lock. An application's test can no longer cause a rerun with a commit from its own process.

**Tests.** `ConcurrentClientCallsTest`: `appliesTransactionThatFunctionStartsOnAnotherThreadOnce`,
`stopsRerunsOfFunctionThatUsesSecondClientOnAnotherThread`, and `commitsIndependentTransactionWhileFunctionOfSameClientIsBlocked`,
which the attempt broke. `rejectsTransactionThatFunctionStartsOnAnotherThread` is expected to fail.

**Open conditions.** A Java function reads a key, and starts a transaction on that key from another thread. The inner transaction commits, and the function is refused.
