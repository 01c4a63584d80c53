# One machine confirms a revocation, and its loss undoes it

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** `credential revoke` succeeded while one of three machines was reachable. After the loss of that machine, the member still committed.

**Cause.** The client counted node keys. The invite's first node and the sibling that owned the shard made two of three.

**Fix.** A reply names the machine, and the client counts those.

**Cost.** A change of the wire format.

**Tests.** `SiblingNodeTest.oneMachineDoesNotConfirmRevocation`.
