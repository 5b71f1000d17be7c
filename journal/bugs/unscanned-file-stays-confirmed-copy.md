# A file that the scanner could not reach stayed a confirmed copy

**Found by.** The review of the fixes for copies.

**Symptom.** A backup was truncated below an invalid `.hometreeignore`, or its directory became private. `whereis` still reported two confirmed copies.

**Cause.** A pass keeps the records below an unreadable path, and kept their fingerprints too.

**Fix.** `UnscannedCopies` visits the compared files below each such path, the root included. It marks a file as unverified, which withdraws its fingerprint, if permissions hide its status, or if it is changed or absent on a disk that is present.
The files of a failing or absent disk are not marked, because only a confirmed copy may serve their reads.

**Cost.** One status for each compared file at each retry of the problem, with a pause of 0.2 ms for each record: a change among a million files can take 200 s to show, unless `volume rescan` is run.
A file that is readable again is hashed at the comparer's next retry, whose delay doubles up to a day.

**Test.** `UnscannedCopyTest`.
