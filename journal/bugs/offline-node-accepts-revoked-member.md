# A node that was offline accepts revoked members

**Fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** A node returns after a revocation, and sends records to the revoked member until it has fetched the revocations. One run on real nodes did not show it; the test drops the messages that carry revocations.

**Cause.** A node served members before it had compared its revocations with those of a peer.

**Fix.** After a start, and after 50 s without a reply from another machine, a node ignores members until it has merged the revocations of a majority of the machines, or of 4.
That is the majority that its clock already needs, so a lost minority blocks nothing. The replies that carry clocks now carry the digest of the revocations, and an equal digest counts as a merge.
A shorter outage falls under the bound of 60 s for a reachable node.

**Cost.** Nine bytes in each DHT reply once anything is revoked. A new node serves members only after its first pull. After a long partition, a member may wait 2 s more for a lookup.

**Larger networks.** With more than 7 machines, the three that answered first could all have been offline too, as after a regional outage; the simulator showed that with 4 of 12.
A reply now says whether its sender is still catching up. One of the merged machines must have caught up, unless none such answers within 5 s of the others. A majority of all machines was no option,
because no node knows them. After a restart of all of 7 or more machines, members therefore wait up to 5 s longer.

**Limit.** Four machines that return together, and hear no other for 5 s, serve the member until their next comparison with the rest. So does any group that a partition cuts off.

**A wrong guess.** That the DHT's exchanges reach another machine every 50 s. With 16 nodes on each of two machines, idle nodes ignored 174 of 19,800 requests.
A node with siblings now pings other machines after 16 s without a reply from one.

**Tests.** `returningNodeSendsNoRecordToRevokedMember`, `returningNodesServeNoRevokedMemberAfterMergingEachOther`, `servesValidMemberAfterRestartOfAllNodesWithLostMinority` and `idleSiblingsKeepServingMembers` in `RevocationScenarioTest`.
