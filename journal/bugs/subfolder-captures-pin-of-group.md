# A subfolder captured the pin of a group

**Found by** the independent test of clients and connectors.

**Symptom.** Creating `/Photos/2019/Best` emptied the pin of the year 2019.

**Cause.** A group's ID ends with its listed name, which the subfolder took.

**Fix.** `Identities` then looks for the group under its suffixed name.

**Cost.** None known.

**Test.** `PinRetentionTest.subfolderDoesNotCaptureThePinOfAGroup`.
