# The gateway and what it reports

## Problem

Apps without a JVM need HTTP, at a cost of at most 5 ms a booking and with the promises intact.
Operators need the activity of a network in which no peer sees every transaction.

## IDs that leave the process

A client remembers that an ID it created is unused, and may then report *refused* without reaching
a quorum. That is wrong for `POST /v1/ids`: the caller can commit the ID at gateway B, lose the
response, and retry at gateway A, which would say *refused* about a committed transaction. So the
gateway hands out portable IDs, for which it assumes nothing. The price is that a refusal must
commit an aborted receipt, and that an unreachable network gives *unknown*.
`POST /v1/transactions` keeps the fast refusal, because nobody else knows its ID.

The TypeScript client has the same trap one level up: a 401 or 400 on a retry says nothing about
the earlier request, so it is reported as *unknown* and not thrown.

## Server

Jetty's core, with a blocking thread for each request and limits that refuse instead of queueing.
The JDK's server was not measured: its no-delay and timeout settings are process-wide properties,
and its response timeout would also end a watch. Jetty sets TCP_NODELAY and sends headers with the
body, and no run showed the 40 ms step of a delayed ACK. Its idle timeout restarts with each byte,
so `ConnectionDeadlines` adds total deadlines. A node without `--metrics-listen` loads no class of
Jetty, Prometheus or the gateway (checked with `-Xlog:class+load`).

## The worst gap: large values

Small bookings met the target at once: 3.1 ms added when cold and 1.8 ms warm, on 12 nodes. A
snapshot of three 256 KiB values gained 15 to 19 ms there. Three gateways then ran in turn, three
times, against one node, at a load average of 42 to 86. Median milliseconds added:

| Variant | Small booking | Large snapshot | Large booking | Resident MiB at the end |
|---|---|---|---|---|
| Values decoded to strings and encoded again | 3.6, 1.9, 1.6 | 6.3, 7.8, 6.0 | 20, 23, 14 | 755 |
| Values written as bytes | 3.6, 2.4, 1.2 | 9.0, 6.3, 6.4 | 24, 19, 19 | 755 |
| Bytes, and `-Xms96m -Xmn64m` | 3.1, 2.1, 1.7 | 4.9, 4.8, 4.6 | 8, 10, 6 | 258 |

The first guess was wrong. Formatting took 2.3 ms in isolation (7 ms cold), but removing its copies
gained nothing measurable; the change stays because it allocates less. The heap size was what
mattered. By default the young generation follows the machine's memory, and the likely cause is
that every large buffer then touches new pages; this was not profiled. The launcher now sets the
size. Of the rest, about 3 ms is parsing a large transaction and 1 ms the caller's own parser. The
large watch has only 20 samples a run, and its differences are within the noise.

## Memory

With 512 MiB the heap was 128 MiB, and each read held its values and two copies of their JSON. An
`OutOfMemoryError` passed the handler that logs. Responses are now streamed in chunks of 64 KiB, and
reads take from a budget. A read's size is unknown beforehand:

| Option | Verdict (the first two on paper) |
|---|---|
| Reserve 256 KiB for each key | 32 reads of 3 keys in flight with 512 MiB, and reads of one unavailable shard would block all others |
| Remember each key's last size | Unsafe when a popular value grows |
| Stop a read when owners announce over 64 KiB, reserve the maximum, and read again | Chosen: small reads pay nothing, and large ones one round trip |

With `-XX:MaxRAM=512m`, 7 nodes and 8 cores, 200 concurrent reads of 1 MB all succeeded in 3.5, 2.6
and 2.8 s, at a peak of 286 MiB resident. Before, 74 of them got no response. 200 small reads took
580, 150 and 110 ms, against 686, 171 and 91 ms before.

## A handoff that looked like an outage

A test with a mocked status passed, but killing one of 10 real nodes showed "Shards without a quorum:
2" for 3 s while commits went on. The status waited 3 s for the dead node, and then compared the
others' early answers with routes that the client had learned since. Owners of a shard without a
quorum are now asked once more.

## Activity of the whole network

| Option | Verdict |
|---|---|
| Count the gateway's own requests | Misses every phone |
| Cumulative counters, subtracted by the reader | Needs two polls and state for each node, and breaks at restarts and handoffs |
| Each of 7 owners counts one seventh | Too low while an owner is down or misses a lock |
| Windows of network time, and the fullest report for each shard and key | Chosen: one poll, no state |

Decision owners count transactions, and leave out aborted receipts. Record owners count keys in a
Misra-Gries summary of 1,024 entries, so a key's commits are all counted in one place. Latency is
lock to decision on one node's monotonic clock, because a client's clock cannot be trusted. Nodes
that answer on either side of a window's end bias the maximum slightly upward.

The meter took 0.41 µs for a commit with 5 distinct keys under the nodes' C1 compiler, and 0.22 µs
with C2, in a microbenchmark that leaves out parsing the receipt. While `quorate bench` committed
101 bookings a second on 12 nodes, one of which was stopped, the page showed about 90 to 120.

A node's readiness first required that it have no warning. A warning about an earlier restart
stays, so such a node would never have become ready again.

## Logs

SLF4J's simple logger cannot write JSON or escape control characters. The command now binds SLF4J
to java.util.logging, which is already in the JDK, with one small handler.

## Overhead of HTTP on loopback

Median milliseconds of one operation on 3 records, through the Java client and then added by HTTP,
in three runs. A booking is a snapshot, a new ID and a commit, which are three requests in turn. A
watch is timed from the start of a commit to its event. Each run began with a cold gateway.

| Operation | Value | Java | Added by HTTP |
|---|---|---|---|
| Snapshot | 200 B | 0.7, 0.8, 0.6 | 0.6, 0.8, 0.4 |
| ID and commit | 200 B | 7.7, 7.2, 7.4 | 3.8, 3.4, 3.0 |
| Booking | 200 B | 5.4, 5.8, 5.3 | 1.3, 1.5, 1.3 |
| Watch | 200 B | 9.7, 8.2, 8.2 | 0.4, 0.8, 1.2 |
| Snapshot | 256 KiB | 15, 21, 22 | 5.1, 4.3, 5.2 |
| ID and commit | 256 KiB | 46, 55, 52 | 9.8, 6.2, 3.7 |
| Booking | 256 KiB | 43, 46, 49 | 17.9, 7.0, 11.7 |
| Watch | 256 KiB | 70, 82, 62 | 15.9, 4.0, 8.6 |

The network was 7 nodes of commit d8d470d on loopback, on 16 AMD EPYC cores, under OpenJDK 17.
With a gateway running, and after `mvn package`:

```sh
java -XX:+UseSerialGC -Xms96m -Xmn64m \
  -cp quorate-gateway/target/test-classes:quorate-cli/target/quorate.jar \
  org.quorate.gateway.GatewayBenchmark network/invite http://127.0.0.1:8080/
```
