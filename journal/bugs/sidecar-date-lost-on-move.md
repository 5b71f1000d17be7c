# A move lost a sidecar's date

**Found by** the independent test of everyday use.

**Symptom.** A scan got its EXIF edit time after a move or rename.

**Cause.** The recorded date was kept only if the new reading had none.

**Fix.** It is also kept if it outranks the new one.

**Cost.** Deleting a sidecar does not withdraw its date.

**Test.** `CaptureDateTest.externalDateSurvivesRenameDespiteAWeakerEmbeddedOne`.
