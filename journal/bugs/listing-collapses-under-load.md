# Listing collapses under sustained overload

Open, with no test yet. A model-run tester saw it in 3 of 3 runs, with three nodes on one core and one gateway.

| Callers | Successful calls a second | Calls that return 503 |
|---|---|---|
| 8 list a page | 23 to 32 | |
| 240 list a page | 1.5 to 4.3 | 77 to 90% |
| 240 read a value of the same size | 117 to 160 | None |

The probable cause, from the code alone: the requests of `PageDownload` have no shedding rank, are hedged, and each scans the page again.
