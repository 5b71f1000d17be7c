# A form was refused for the type of a text field

**Found by** the independent test of uploads.

**Symptom.** A form got 415 if a text field had the type `multipart/form-data` without a boundary. Version 0.4.0 stored its files.

**Cause.** The support for nested parts took every `multipart/` type for a nested part.

**Fix.** A nested part needs a boundary. Without one, `multipart/form-data` is a text field.

**Test.** `WebDavWriteTest.formSkipsATextFieldThatHasTheFormsTypeWithoutABoundary`.
