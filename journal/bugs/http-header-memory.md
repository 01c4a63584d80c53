# Request headers exhausted the heap and filled the log

Found by an independent, model-run test of crashes and bad input.

**Symptom.** About 500 connections without a token, each with 20,000 header fields of 5 bytes, made a
gateway with 512 MiB exit with `OutOfMemoryError`. 1,000 did the same to a node through its metrics
port. 200 requests with a malformed `Host` wrote 20 MB of log.

**Cause.** Jetty limits the bytes of one request's headers. It keeps each field as objects of over
100 bytes, for every connection, before an endpoint can check a token. It also logs each malformed
authority in full.

**Fix.** `BoundedConnector` refuses more than 100 fields with 431. Header bytes beyond 4 KiB
draw on one budget for all connections, and get 429 past it. A query has at most 256 parameters. The
command drops the warnings of Jetty's request parser; the response still names the cause.

**Cost.** Jetty has no setting for either limit, and no public access to a connection's parser. The first fix
extended the internal `HttpConnection`, which any upgrade of Jetty may change. Now a second `HttpParser` in the
end point reads each request first, so headers are parsed twice. A limit of 8 KiB alone was rejected on paper: it
still permits 2,000 fields, or 200 kB, for each connection. Callers that fill the budget cause 429 for other requests with
headers above 4 KiB. The time was not measured.

**Tests.** `GatewayGuardTest.limitsTheNumberOfFieldsAndParameters`,
`GatewayGuardTest.limitsTheMemoryOfLongHeadersOverAllConnections` and `LogsTest`.
