# A node publishes a deprecated IPv6 address

**Fixed on Linux,** the only system on which IPv6 is tested. Found by an independent, model-run test.

**How it showed.** The IPv6 prefix changes, and the old addresses stay as deprecated. If the kernel lists one first, a new IPv6-only client commits nothing in 160 s. It does once the old addresses are deleted.

**Cause.** By reading: `LocalAddresses` prefers the oldest address of an interface, and Java does not report that one is deprecated.

**Fix.** `LocalAddresses` reads the flags in `/proc/net/if_inet6`, and lists deprecated addresses after the others. Where that file cannot be read, as on macOS, Windows and recent Android, the order is unchanged.
The kernel's choice of a source address was not used, because it prefers temporary addresses.

**Test.** `LocalAddressesTest#listsDeprecatedAddressAfterItsReplacement`.
