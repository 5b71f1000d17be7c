# A pin kept the bytes of an edited and renamed file

**Found by** an independent test of 0.2.0, by reading the code.

**Symptom.** A pinned file without a digest was edited with its size and mtime kept, and renamed. The pin stayed ready, and a read without the owner returned the old bytes.

**Cause.** As [for thumbnails](renamed-photo-keeps-thumbnail.md): only an open renews such a version, and a complete pin needed none.

**Fix.** After each pass, `PinFetcher` has a reachable owner confirm each renamed file that has no digest, once for each revision and start.

**Rejected.** Having the owner hash each file after it is pinned passed the case too. It doubled the time for 4,000 small files (8.4 to 16.3 s, one run each on a loaded machine), and covers no existing pin.

**Cost.** A renamed file is fetched again unless it has a digest or its owner still watches it. The pin is ready until that pass, normally 0.5 s after the rename arrives. A paired phone stores files by revision, so it already fetched renamed ones again.

**Test.** `cases/pins/pin_keeps_bytes_of_edited_and_renamed_file.py`.
