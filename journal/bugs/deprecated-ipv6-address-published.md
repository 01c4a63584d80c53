# A node publishes a deprecated IPv6 address

**Open.** Found by an independent, model-run test.

**How it showed.** The IPv6 prefix changes, and the old addresses stay as deprecated. If the kernel lists one first, a new IPv6-only client commits nothing in 160 s. It does once the old addresses are deleted.

**Cause.** By reading: `LocalAddresses` prefers the oldest address of an interface, and Java does not report that one is deprecated.

**Fix to try.** Publish the source address that the kernel selects for a connected socket.

**Test.** None. It needs a network namespace with its own addresses.
