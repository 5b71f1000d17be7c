# `missing attach --suggested PATH` took the file of another missing entry

**Found by** a tester of 0.4.0.

**Symptom.** With the path of `2019`, the tags of `2019/IMG_1.jpg` went to `edited/2020/IMG_1.jpg`, which resembles the missing `2020/IMG_1.jpg` more.

**Cause.** `Suggestions` compared only the missing entries of one page of one query.

**Fix.** The best match is also compared with every other missing entry that has the size or name of a listed one. That reads the anchor of each missing entry once for each page that has an unambiguous suggestion. Directories outside the page compete only by name.

**Test.** `cases/volumes/suggested_attach_with_path_takes_file_of_other_missing_entry.py`.
