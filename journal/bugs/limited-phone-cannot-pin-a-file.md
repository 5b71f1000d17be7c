# A limited phone could not pin a file

Found by the independent test of phones and access.

**Symptom.** "Keep offline" on a file of a rule folder failed with "no entry" at every attempt.

**Cause.** A pin has the canonical path, which the limited phone's tree lacks.

**Fix.** The pin also stores the entry's ID, by which a limited phone finds it in its listings. A failed pin of 0.2.0 has to be made again.

**Cost.** A scan of the limited tree whenever the entry has left the folder in which it was last found.

**Test.** `PhoneTreeIT.limitedPhonePinsALinkedDirectoryAndAFileOfARuleFolder`.
