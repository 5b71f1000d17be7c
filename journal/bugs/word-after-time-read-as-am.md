# A word after the time in a name was read as AM

**Found by** the independent test of the clients.

**Symptom.** `IMG_20190714_153005 am Strand.jpg` and `2019-07-14 15.30.05 Amélie.jpg` got the time 03:30:05.

**Cause.** Any `am` that no ASCII letter followed was a meridiem, whatever the hour.

**Fix.** It is none after an hour above 12, before a Latin letter, or in lower case before a capitalized word.

**Cost.** The upgrade reads all dates again.

**Test.** `CaptureDateReaderTest.nameGivesDate`.
