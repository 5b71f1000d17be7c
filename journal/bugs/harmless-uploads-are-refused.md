# Harmless uploads were refused

- **Found by** the review of the regressions against 0.4.0.
- **Symptom.** `api-tokens-explained.pdf`, a body with `Content-Encoding: UTF-8` and a form with an unnamed binary field were refused. 0.4.0 stored them.
- **Cause.** The refusals of credentials, codings and unnamed files were too wide.
- **Fix.** A document or picture is no key, whatever its name begins with. A character set is no coding. An unnamed part of `application/octet-stream` with at most 512 bytes is a field.
- **Test.** `WebDavWriteTest.characterSetAsCodingAndDocumentAboutAKeyAreAccepted` and `formSkipsAShortBinaryFieldButNoUnnamedFile`.
