# Which execution a result describes

## Problem

A call tag names a call. If a function reran while an earlier execution could still commit, the call claimed that commit for its last execution.
Three bugs had this cause: [one behind a proxy](bugs/proxy-retry-reports-unwritten-execution.md), and two in
[FallbackClient](bugs/fallback-reports-unwritten-execution.md).

## Options

They were compared on paper.

| Option | Verdict |
|---|---|
| Compare the receipt's fingerprint with the last request, or tag each execution | Rejected. It detects the case, but the app then holds the results of an unwritten execution, and no result says which one is stored. |
| Abort the ID after an unanswered request | Rejected. An app that has stored its ID would get a refusal at each change of transport. |
| Repeat the request, and rerun only once it cannot commit | Chosen. It needs no new result, message or stored field. |

## Rule

A submitted execution reruns only after these two observations, in this order:

1. A record that it read has another version. Versions only rise, so no copy of its request can commit from now on.
2. The ID has no receipt. A commit writes its receipt together with its records, so no copy has committed before.

A commit with the call's tag is therefore that of its last execution. The rule adds a read, and changes no vote, so it was not modelled.

A search for other reruns found two over UDP, in the simulator. A failed validation of a refusal reran a member's function although a silent delegate had its request,
and such a failure proves no change. A second delegate now submits the request again, and the member aborts the ID as a `CONFLICT`.
`EarlyDelegationScenarioTest#failedValidationDoesNotRerunFunctionWhoseRequestIsUnanswered` has both cases.

The TypeScript client takes a new ID for each execution, after the final refusal of the previous one.

`ClientContractTest` runs one set of cases on the UDP, HTTP and fallback clients, and `contract.test.ts` repeats them in TypeScript.
