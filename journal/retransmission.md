# One retransmission loop

Calls to a quorum, to one peer, for routes, to DHT peers and for reachability each had a loop, and only
two of them slowed down under overload. They now extend `RetransmittedCall` and take their delays from
`RetryPolicy`.

- **DHT queries** first took the common backoff, which leaves 3 transmissions within their timeout in place
  of 4. One lookup of 100 then missed a peer in the churn test. They keep 4, at the policy's first delay
  and half of it.
- **Reachability checks** back off to 60 s, not 1.5 s, or an unreachable node would never be idle. Their
  round counts fell by one, so that the warning and the lapse come at the same times.
- **Duplicates** that mask loss stay outside the loop. A call's duplicate goes only to the owners that have
  not answered, and a reply's is the same message again.

Two hidden meanings went with them. A request ID of 0 marked a pin's renewal and a forwarded piece; both
have fields now. An empty `Decision` meant `ABANDON`, so a missing presence check read as one; it has its
own field, and the registers of 0.1.0 are migrated.
