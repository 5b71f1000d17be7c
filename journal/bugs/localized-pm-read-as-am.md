# Korean and Spanish screenshots were 12 hours early

**Found by** a review of the code.

**Symptom.** `오후 11.30.05` and `11.30.05 p. m.` were read as 11:30.

**Cause.** `NameDates` knew only `PM` and `p.m.` after the time.

**Fix.** It also reads `p. m.`, and the Korean, Chinese and Japanese words before the time.

**Cost.** None known.

**Test.** `CaptureDateReaderTest.nameGivesDate`.
