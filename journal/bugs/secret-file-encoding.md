# secret-file-encoding

Found by an independent, model-run test of the command line.

**Symptom.** An invite file in UTF-16, as PowerShell's `>` writes it, and a token file with a byte order
mark were rejected with messages that did not name the encoding.

**Cause.** Both files were decoded as UTF-8 with no check, and only the invite's parser ignored the mark.

**Fix.** `SecretFiles` reads both. It removes the mark, and its error for a NUL byte names UTF-16.

**Tests.** `SecretFilesTest`.
