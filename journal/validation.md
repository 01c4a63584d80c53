# Validation in place of the lock check

## Problem

An attempt can lose its locks unnoticed. Since [the clock-rate bug](bugs/snapshot-clock-rate.md), every function that read
several records first waited for the decision owners to confirm its locks, which cost each booking a round trip.

## Decision

A read bound 4 round trips ahead makes the reads a snapshot without that round. Only a result other than a commit needs
real-time order from its reads, and gets it from a [validation](../docs/protocol.md#validation) at the record owners.
A discarded execution may see two unrelated commits out of order; `DiscardedExecution` in `model/checks.txt` shows it.
