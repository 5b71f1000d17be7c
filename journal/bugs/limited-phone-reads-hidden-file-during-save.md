# A limited phone reads a hidden file that was deleted and written again

**Found by** the independent test of the clients.

**Symptom.** A hidden file in a directory of the granted album was deleted, and written again 0.3 s later. For about 2 s the phone listed it and could read it. Then it was hidden again.

**Cause.** By reading: the scanner publishes the new ID without annotations, and the match by path connects it in a later commit. In between, the file is not hidden.

**Fix:** open.

**Test.** `cases/access/limited_phone_reads_hidden_file_during_save.py` is an expected failure.
