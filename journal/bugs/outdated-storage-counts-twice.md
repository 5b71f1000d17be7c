# A file of an overlay or pool still counted twice after the upgrade

- **Found by** the developer of the fixes for copies, by reading the code.
- **Symptom.** A file that 0.2.0 had hashed through an overlay and in its lower directory stayed two confirmed copies.
- **Cause.** The storage in a fingerprint was read only when the file was hashed.
- **Fix.** Once in each run, the comparer reads the storage of every fingerprinted file in a volume with a pool or an overlay, and corrects a fingerprint that differs. Nothing is hashed.
- **Cost.** A few status calls for each such file after each start, at idle priority. Not measured. A file that is renamed or unreadable during the check waits for the next start.
- **Test.** `cases/content/outdated_overlay_fingerprint_counts_twice.py`.
