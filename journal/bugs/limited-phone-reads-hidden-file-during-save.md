# A limited phone reads a hidden file that was deleted and written again

**Found by** the independent test of the clients.

**Symptom.** A hidden file in a directory of the granted album was deleted, and written again 0.3 s later. For about 2 s the phone listed it and could read it. Then it was hidden again.

**Cause.** By reading: the scanner publishes the new ID without annotations, and the match by path connects it in a later commit. In between, the file is not hidden.

**Fix.** An entry that takes the path of a hidden one within 10 s revives its ID in the scanner's own commit, as if no scan had seen the vacancy. Asking the matcher's index failed in two of three saves, because its round had not yet run, so `HiddenDeletions` reads the new rows itself.

**Test.** `cases/access/limited_phone_reads_hidden_file_during_save.py`.
