# A change of letter case on exFAT listed one file twice

**Found by.** The independent test of outside specifications.

**Symptom.** After `IMG_1.JPG` became `IMG_1.jpg`, the tree listed both as confirmed copies. Deleting either would have deleted the only file.

**Cause.** On Linux `readStatus` found an entry under any spelling, so the old record never looked absent.

**Fix.** `LetterCase` looks the name up with one letter swapped. Only if that exists too does it list the directory's names, and a name that is stored only in another case is absent. Both Linux implementations use it.
A check in `MissingEntries` alone would have missed notified renames, which list nothing.

**Cost.** One more lookup for each single name that the scanner examines, and a listing of names where case is ignored. Crawls are unchanged.

**Test.** `cases/content/case_change_on_exfat_creates_false_copies.py`.
