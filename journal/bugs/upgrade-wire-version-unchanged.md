# upgrade-wire-version-unchanged

**Found by** an independent, model-run test of upgrades, and by reading the difference to da1d1ec. No release had it.

**How it showed.** Credentials added an instance ID to the long header, in front of the membership tag,
and changed the key derivation, but the wire version stayed 2. A peer of da1d1ec and a current one took
each other's datagrams for an outsider's, so neither named the two versions.

**Fix.** The wire version is 3. The instance ID follows the tag, so the tagged part has the layout of
version 2. The cipher still authenticates the ID as associated data.

**Cost.** All nodes and clients upgrade together, which the changed keys required anyway.

**Test.** `DatagramTransportTest.answersDatagramOfWireVersionTwoWithNotice` replays a datagram of da1d1ec.
