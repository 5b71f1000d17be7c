# A corrected name kept the old date

**Found by** the independent test of everyday use.

**Symptom.** A rename to the mtime's day changed nothing.

**Cause.** The reader returns null both for no date and to select the mtime.

**Fix.** `CaptureDatePass` tells the two apart.

**Cost.** None known.

**Test.** `CaptureDateTest.nameThatIsCorrectedToTheDayOfTheMtimeSelectsTheMtime`.
