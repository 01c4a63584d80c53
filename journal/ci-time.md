# The time of CI

## Problem

`.ci/run` took over 30 minutes on 32 cores, and nobody had timed its parts. A protocol change also broke distant scenarios, because one added
message changed every later delay.

## Where the time went

These are single runs on 8 cores of a busy machine, often beside other jobs, so the wall times are high.

| Part | CPU s | Wall s | Bound by |
|---|---:|---:|---|
| `mvn verify` without the simulated tests, 4 forks, 2 modules at once | 4,770 | 1,633 | The chain of modules: node 256 s, gateway 137, test cluster 75, HTTP client 151, command 939, example 165 |
| The static checks alone | 515 | 163 | Error Prone |
| All simulated tests, in one JVM | 4,860 | 648 | CPU. The longest: `RandomRunTest` 284 s, a watch's simulated day 266 s |
| Their 743 mutants | 4,150 | 768 | CPU. The median takes 4.3 s, and the longest 257 s |
| The other 137 mutants and their tests, 4 at once | 1,060 | 792 | Waiting |
| The models, 5 at once | 1,915 | 765 | CPU |
| TypeScript, 3 files at once | 410 | 330 | Waiting. The files add up to 694 s, and the longest takes 188 s |

That is 17,200 CPU seconds without `release` and `android`, or 9 minutes of 32 cores. The longest class is `FaultTestCommandTest`, with 506 s.

## Changes

| Change | Its own gain |
|---|---|
| Each of five modules is a step, on a copy without the static checks | The chain of 1,633 s becomes its longest link. The gateway's step took 175 s with its build |
| Maven leaves out the simulated tests, and one queue runs them and their mutants | The tests that mutations name run once, not twice. They get every core, not a quarter or a third |
| One JVM for those tests, and a job for each method | 4,540 CPU s for `*ScenarioTest` with a JVM for each class. The shared JVM adds the 200 seeds (660 CPU s) and 43 other classes for 4,860 |
| `RandomRunTest` uses every core | It had two threads for those 660 CPU s |
| A running compiler and a class loader for each mutant | A short scenario's mutant takes 1 to 3 s. Two earlier samples took 4.5 and 6.5 CPU s |
| A JVM for each job of mutants | 799 mutants take 488 s on 8 cores, with a median of 1.5 s. In one JVM, 743 took 768 s |
| Three TypeScript files at once | 694 s to 315 s |
| Three methods at once in `RestoreTest` and `ImportExportTest` | 330 s to 117 s, and 263 s to 95 s |
| Table tests for `RequestGate` and `AccessPolicy` | 37 mutations need no cluster |

## The first run on 32 cores

Other jobs used part of the machine, and all mutants still shared one JVM. That kept them to 6.5 cores while others were idle, and `mutations` took over 20 minutes.
Four steps failed: two on stale version numbers, `release` on a dead link, and `typescript` because two files took port 7000.

| Step | `java` | `cli` | `model` | `release`, to its failure | `typescript` | `testkit` | `android` | `node` | `gateway` | `http-client` |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Seconds | 776 | 700 | 664 | 575 | 439 | 435 | 410 | 336 | 278 | 269 |

Alone on 8 cores, `java` takes 341 s.

With those faults fixed, the run at 0c9de3f0 passed in 772 s, beside one small job.

On 32 idle cores, b67e7f2b passed in 746 and 717 s. A third run failed: `ClosedAdoptionCommandsTest` restarted 12 nodes on their ephemeral ports, and another socket had taken one.
Every test node whose old address matters, and `TestCluster`, now has a `PortReservation` below the ephemeral range. So do nginx and the test that rebinds an endpoint.
A first attempt passed reserved ports only to the nodes' starts, and broke nine tests. `TestNodes` stores the port in the data directory, where the creation of the network finds it too.

## A newcomer's change

A model-run trial with only the repository's docs changed one retry rule, test first, in 4 min 21 s on two cores. It opened 7 files and edited 4, and a cycle took 9 s.
It ran no scenario and no static check. Nothing noticed a new `RetryAction` that `TransactionCall` did not carry out, so a missing case of an enum now fails the static checks.

## A random stream for each link and message type

A client of 7 nodes sends one added status request, and then commits 20 transactions. With five seeds:

| Streams | Other messages that arrive at another time |
|---|---|
| One for the network, and one for each process | 2,685 to 2,763, which is all but 3 to 5 |
| One for each link and type, and request IDs apart from a process's other choices | 0 of about 2,750 |

Encrypted datagrams have a stream for each link only. A message that changes what a node does still moves everything that depends on it.

The change broke 4 of 1,431 test methods, and spared 3 of 743 mutants. Each had relied on chance:

| Scenario | It now forces |
|---|---|
| `FailedResolverScenarioTest` | That the resolver is its own learner, and does not have the first rank |
| `LockGrantScenarioTest` | Nothing. It had found a bug: two owners that resumed at one instant started two terms, and the higher ballot gave up after preempting the lower. The next election followed after 3.5 to 6 s. A phase now repeats at once in the later term |
| `OverloadScenarioTest` | That the mean limit of every owner has reached 0 |
| `ReplacedConfigurationScenarioTest` | That the client's report reaches the founder |
| `FormerOwnerScenarioTest` | That the owners still hold the lock when they crash |
| `RevocationScenarioTest` | That no lookup renews a digest. It also checks that each node hears from the other |
| `LargeValueScenarioTest` | A second uplink, of 167 kbit/s. The mutant commits at 200 with four seeds of four. At 143 the product itself is refused with three |

## Rejected, and wrong guesses

| Idea | Result |
|---|---|
| Fail a test that no longer executes its mutated line | By their code, all three survivors still executed their lines. `run_mutations.py CLASS` runs the mutants themselves, in 6 s for a class with three. Not built |
| The start of a JVM is most of a mutant's cost | Long scenarios are, which run without the optimizing compiler. A profile of the simulator is flat |
| Replace a mutated class in a running JVM | It would keep the compiled code, but could leak a mutant's state into the next test. Not built |
| One JVM for all mutants | At 32 jobs, two thirds of its threads waited for locks inside the JVM |
| The default code cache | It has 48 MB without the optimizing compiler. Mutants filled it, and then ran interpreted |
| Property tests in the shared JVM | jqwik is not thread-safe, and one failed. They stay with Maven |
| Take the unmutated results of the other tests from Maven | A test that fails only in the runner would kill every mutant. `ArchitectureTest` did fail there, so they run again |
| The lowest priority for simulated tests | Beside a busy build, one scenario class took 100 s. They use `nice`'s default |
