# Release 0.3.0 on real machines

## Questions

One machine of 32 cores holds 50 nodes of `standard`. It cannot answer these questions:

1. Does `regional` meet its targets on 400 nodes, and does every ID settle in time there? Release 0.2.0 needed 40 machines of 8 cores.
2. Do `standard` and `lending-rights` meet their targets on 1,000 nodes, and on how few machines? Release 0.2.0 needed 80.
3. The store has changed. Does it keep every commit when machines lose power? A killed process keeps its page cache.

## Results

[Performance](../docs/performance.md) has the figures, and `benchmarks/results/*-0.3.0-*.json` the reports.

- **Wrong guess: that the simulator's 97% in `regional` would carry over.** Real nodes committed 93.3% and 83.3%.
  The killed nodes needed 39 s to answer after their 30 s outage. Whether the machines were short of CPU was not measured.
  The late ID, 01a2fc19-5bd7-8791-ac20-102db24a075a, belongs to a client that vanished, and has no diagnosis.
- The first power cut came during the warm-up, when a share's result file is still empty. `bench --resume`
  refused that file, so the run showed nothing about the store.
