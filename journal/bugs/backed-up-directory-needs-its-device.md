# A directory with a current backup said "Needs Laptop"

**Found by** a tester of the web page, in Chromium.

**Symptom.** Its files opened all the same.

**Cause.** The availability of a directory is that of its volume.

**Fix.** The page marks a directory inside a current, reachable backup as backed up. Examining its files for each listing would take time in proportion to the subtree.

**Cost.** While a listing has an offline directory, the page reloads the backups, for at most a tenth of the time.

**Test.** `BackupsIT`.
