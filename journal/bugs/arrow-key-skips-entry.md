# An arrow key skipped an entry

**Found by** the independent test of phones and the page.

**Symptom.** After the selected file left the listing, Down selected the second file after it.

**Cause.** The focused index was already that of the next entry.

**Fix.** A forward step is then one shorter, as in the preview.

**Cost.** None measured.

**Test.** `cases/phone/arrow_key_skips_entry.py`.
