# One gateway's 403 for the host ended a watch

**Fixed.** Found by a model-run reading of the clients, and reproduced against scripted gateways.

**How it showed.** One of two gateways lacks `--allow-host` for its name. A Java or TypeScript watch that reached it ended for good, and a read failed as forbidden, although the other gateway served both.

**Cause.** The clients took each 403 of a read for a missing right, which every gateway would report.

**Fix.** That 403 has the field `host`, and both clients treat it as a transient failure.

**Cost.** If every gateway refuses the host, a call fails at its timeout and not at once. The error still names the option, and a Java watch logs it. A gateway of an earlier release sends no such field.

**Tests.** `GatewayFaultTest#watchAndReadLeaveGatewayThatRefusesHost`, `GatewayGuardTest#namesRefusedHost` and `failover.test.ts`.
