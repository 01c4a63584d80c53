# Faults of the first HTTP and fallback clients

A model-run tester found these on real processes. `GatewayFaultTest` and `DeploymentTest` cover them, except where a row says otherwise.

| Fault | Cause | Fix |
|---|---|---|
| A gateway that was paused for 70 s committed a request whose call had ended, over a later write | `timeout_ms` starts when the gateway reads it | `deadline_ms` on the gateway's clock. A phone's clock may be wrong, so every answer reports that clock. See also [the later fix](late-http-commit.md) |
| After a change of address, every call failed for over 14 minutes | A cancelled stream keeps its HTTP/2 connection | Pings |
| A call waited 60 s for a hung gateway after the other had failed once | The next copy went to the hung one again | At most one copy for each gateway |
| A watch stayed on a gateway that reached no node | Only the end of a stream moved it | The state `disconnected` moves it too. The TypeScript client's change has no test |
| A client's own commits and outcome queries starved its watch | Each invalidated the watch's read | From the second read on, they are reported after its delivery |
| A watch that was opened offline never reported it | No transport was selected | UDP is selected if neither answers |
| A disconnected watch stayed on UDP once that was blocked | Only a change of state requested a probe | Probes repeat while a watch is disconnected. No test |
| A call on a dead gateway stayed there after UDP had returned | Only leaving UDP ended calls | It moves when it would next retry |
| An idle caller, or the gateway's idle client, knew only nodes that had left | Routes were copied once, in one direction | Each request exchanges 16 routes |
