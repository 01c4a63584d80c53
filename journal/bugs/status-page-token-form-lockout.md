# An invite in the token form locked the operator out of the status page

Found by an independent, model-run test of the status page.

**Symptom.** An operator pasted the invite into the token form. The form disappeared, and a reload did not bring it back.

**Cause.** The gateway answers an invite with 403, and the page showed the form only after a 401. It also kept the rejected
text in `sessionStorage` and sent it with every request.

**Fix.** The page deletes a stored text that the gateway rejects, and shows the form with the gateway's reason. A page whose
gateway restarts without a token therefore also recovers.

**Cost.** After a 401 that was only temporary, the operator enters the token again.

**Test.** `status-page.test.ts`: "an invite in the token form is refused, and the form takes the token next".
