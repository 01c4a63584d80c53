# typescript-content-type

**Found by** an independent, model-run review of the TypeScript client.

**How it showed.** Behind a proxy that adds `charset=utf-8`, a refusal became a `GatewayError`.

**Cause.** The client compared the whole `Content-Type` header with `application/json`.

**Fix.** It compares the media type, in any case and with any parameters. There is no cost.

**Test.** "returns a refusal whose content type has a charset" in `client.test.ts`.
