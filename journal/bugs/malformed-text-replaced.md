# malformed-text-replaced

**Found by** an independent, model-run test with bad input.

**How it showed.** Java's `put` of a text with an unpaired surrogate committed `?` in its place. An unescaped byte 0xE9
in a query read the key U+FFFD.

**Cause.** `String.getBytes` and Jetty's request parser replace what they cannot convert. Only keys and JSON were checked.

**Fix.** `put`, `append` and `Codec.STRING` throw `IllegalArgumentException`, and the gateway answers 400. The codec also
rejects a stored value that is not UTF-8, because a function that read and rewrote it would have replaced its bytes.
`VersionedValue.getString` still replaces them, as programs use it for display.

**Cost.** One more pass over each text.

**Tests.** `MalformedTextTest` and `GatewayGuardTest.rejectsUnescapedQueryByteThatIsNotUtf8`.
