# Where the time goes with the staged commit

## The question

On 50 nodes the staged commit takes 0.93 s at the median and 1.6 to 1.8 s at p99. At fff348e9, p99 was 1 s higher on 1,000 nodes than on 50, for no known reason.
One machine holds only 50 real nodes, so these questions need the layout of [the earlier table](time-table-fff348e9.md):

1. What is p99 on 1,000 nodes, for `standard` and for members, and what did the slowest 1% wait for?
2. Does latency still diverge at 4,500 bookings/s, and where do the bookings then wait?
3. Do late settlements remain after a mass kill, now that client shares follow the outages?
