# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Figures are those of the commit at the time.
[bugs/](bugs) has one file for each bug.

## Commits and reads

- [Commit protocol](commit-protocol.md)
- [Locking reads with queued grants](locking-reads.md)
- [The voted path](voted-path.md)
- [The staged commit](staged-commit.md)
- [Staging a commit that has voted keys](staged-voted-keys.md)
- [Guarded updates](guarded-updates.md)
- [Cutting a chain of appends with a floor](append-floor.md)
- [Reads in real-time order](read-order.md)
- [The cost of ordered snapshots](snapshot-cost.md)
- [Orphans that one owner knows](orphans.md)
- [One ID, one outcome](transaction-ids.md)
- [An ID belongs to one generation](id-generations.md)
- [Overload on one record](contended-records.md), and [its queue](popular-records.md)
- [Large values in pieces](large-values.md)
- [Wrong clocks](clocks.md)
- [Watch](watch.md)
- [Explicit states for a call, an attempt, a lock, a replica and a handoff](explicit-states.md)
- [The size of the core](core-size.md)
- [Can a newcomer explain and change the protocol?](reader-check.md)
- [Reading busy records](busy-records.md)
- [Histories, stale reads and short barriers](reading-busy-records.md)
- [Busy records in release 0.3.0](release-busy-records.md)
- [The change feed](change-feed.md)
- [Early delegation](early-delegation.md)
- [Procedures](procedures.md)
- [Containing a regional failure](failure-containment.md)
- [Freeing the records of a commit whose other shard is lost](renunciation.md)
- [Grants without values](grant-values.md)
- [Breaking read locks, so that a booking takes two round trips](lock-breaks.md)
- [A lock break survives a revival with any change that follows it](lost-breaks.md)
- [The cost of messages, first contacts and garbage collection](message-cost.md)
- [A flat data path at the owner](flat-data-path.md)
- [Capacity at release 0.3.0](release-capacity.md)
- [The store's CPU time and disk writes](store-cost.md)
- [Validation in place of the lock check](validation.md)
- [Every write is a condition of the proposal](conditional-writes.md)
- [Which execution a result describes](execution-results.md)

## Owners, restarts and recovery

- [Failure detection, choice of owners, and the number of shards](owners.md)
- [Fault tolerance under `leave` and disk limits](fault-tolerance.md)
- [Zones and volunteers](zones.md)
- [Even load, and the size of large networks](even-load.md)
- [The status and stale routes in large networks](large-networks.md)
- [Several cores](several-cores.md)
- [Handoff and restart](handoff.md)
- [Restored nodes](restart.md)
- [Recovery: revival, leaving and mass departure](recovery.md)
- [The cases of a revival and of a conflict](revival-rules.md)
- [A revived shard settles before it opens](revival-settlement.md)
- [Repair that costs what changed](repair-cost.md)
- [The rate of a copy, and repair under load](copy-rate.md)
- [The cost of a shard without a quorum](lost-shards.md)
- [Faults that take a quarter of an aged network](regional-faults.md)
- [Choosing between two chains](conflicts.md)
- [A network is founded once](founding.md)
- [Restoring an export with its credentials](restore.md)
- [Counting machines](counting-machines.md)
- [A prefix chooses no chain](prefix-chooses-no-chain.md)
- [Telling a restore in place from a chown](restored-files.md)
- [A lazy directory sync, which was removed](lazy-directory-sync.md)
- [The length of a batch, and the size of a busy heap](batch-cost.md)
- [A revival commits a minority's accept only with evidence](revived-accepts.md)

## Network and storage

- [Transport](transport.md)
- [Datagrams per booking](datagrams.md)
- [One retransmission loop](retransmission.md)
- [Discovery: finding the closest live peers, and the owners of a shard](discovery.md)
- [Nodes behind home routers](home-networks.md)
- [The node's store](storage.md)
- [Store format 2](store-format-2.md)
- [Locking a directory inside someone else's process](directory-lock.md)
- [Assumptions about libraries and the operating system](library-assumptions.md)

## Speed and overload

- [Where the time goes](time-breakdown.md), [at fff348e9](time-table-fff348e9.md), and [with the staged commit](time-table-staged.md)
- [Figures of earlier commits](earlier-figures.md)
- [Waiting for admission](admission.md)
- [Admission without a standing queue](admission-control.md)
- [Background work](background-work.md)
- [The baseline](baseline.md)
- [Benchmark method](benchmark-method.md)
- [`bench` produces the time table](time-table.md)
- [The tail of a booking](booking-tail.md)
- [The slowest 1%: orphans, old routes and slow links](slowest-percent.md)
- [Start-up of the command](command-start-up.md)
- [Node CPU and memory](cost.md)
- [Default clients](default-clients.md)
- [Overload that feeds itself (R11)](feedback-loops.md)
- [The full-scale runs](full-scale.md)
- [Booking latency](latency.md)
- [Message classes](message-classes.md)
- [Node CPU after the new commit protocol](node-cpu.md)
- [Load shedding](overload.md)
- [A queued update holds no lock](queue-admission.md)
- [Modelling locking reads](queue-model.md)
- [What real machines showed after the rewrite](real-machines.md)
- [Scale: from 100 to 40,000 nodes](scale.md)
- [Tails: repair time, large values and cold clients](tails.md)
- [Release 0.3.0 on real machines](release-machines.md)

## Interfaces and access

- [Credentials](credentials.md)
- [Rights against a client that runs modified code](dishonest-clients.md)
- [Export and import](export.md)
- [Imports under jitter, many deletions, and prefixes at the owners](bulk-speed.md)
- [The gateway and what it reports](gateway.md)
- [The right `own`](owned-records.md)
- [The lending app, built from the docs alone](app-acceptance.md)
- [Watches without threads](gateway-watches.md)
- [A stable client protocol](http-client.md)
- [Listing a partition](listing.md)

## Tests and method

- [Fault tests on real processes](fault-tests.md)
- [History checker](history-checker.md)
- [When a random run counts as a known issue](known-issue-attribution.md)
- [Model checking](model.md)
- [The models of the staged commit](staged-commit-model.md)
- [Scenarios and mutations](mutations.md)
- [Prior art](prior-art.md)
- [Promises](promises.md)
- [A quick edit loop](quick-build.md)
- [Second readings of changed tests](second-readings.md)
- [The simulator](simulator.md)
- [The time of CI](ci-time.md)
- [What the random runs reach](random-run-coverage.md)
- [Unconfirmed leads](unconfirmed-leads.md)
- [The random seeds of 0.3.0](random-seeds.md)
