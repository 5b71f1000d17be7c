# A subfolder evicted a phone's pin of a group

**Found by** the independent test of the page.

**Symptom.** After `/Papers/2019/Best` was created, the phone deleted the pinned files of the year 2019 and still said "Ready for your trip".

**Cause.** A group's ID contains its name, which gets a suffix when a subfolder takes it. The phone found no entry with the stored ID and used the name.

**Fix.** The phone compares the IDs of groups without their suffixes.

**Cost.** None.

**Test.** `PhonePinsIT.subfolderDoesNotCaptureThePinOfAGroup`.
