# key-list-replaces-malformed-text

**Found by** an independent, model-run test of the gateway.

**How it showed.** `POST /v1/snapshot` with a key in Latin-1 answered 200 for another key, with U+FFFD in it.

**Cause.** The parser gave Jackson bytes, which it decodes with replacement when field names are not canonicalized. The
other parsers decode strictly first.

**Fix.** A body that is not UTF-8 gets 400.

**Cost.** None.

**Test.** `KeyListParserTest.rejectsMalformedUtf8`.
