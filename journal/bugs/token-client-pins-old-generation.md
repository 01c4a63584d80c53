# A TypeScript client with a token kept the generation of an outdated gateway

**Fixed.** Found by an independent, model-run test of [the generation header](token-caller-misses-restore.md).

**How it showed.** After a restore, the first gateway in `url` still had the old invite. Every call of every new client rejected with `GenerationChangedError`, beside a healthy gateway.

**Cause.** The client pinned `Quorate-Generation` from any response, also a 503. A gateway answered every other value with the permanent `generation_changed`, also that of a later generation.

**Fix.** The client pins the header only from an answer of the nodes: a successful read, commit or outcome, or a watch's first snapshot. If two concurrent first answers differ, it repeats the second request.
The header also lists the earlier generations, so a gateway that finds itself in the caller's list answers 503, as it does for an invite. The Java client always sends an invite.

**Tests.** `generation.test.ts`, and `GatewayCredentialTest#gatewayOfEarlierGenerationIsUnavailableToCallerOfLaterOne`.
