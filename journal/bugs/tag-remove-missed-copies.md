# `tag remove` missed the copies beyond one hundred

- **Found by** the independent test of the tree and its rules.
- **Symptom.** It printed "Saved", and the folder still listed the file. The entry also lacked the tags of those copies.
- **Cause.** The details listed the first 100 annotated copies, and clients edited only those.
- **Fix.** The bound applies to each value, so every tag is shown. The command line and the page repeat the edit until the details list no further copy. Listing all copies was rejected: the details of a limited client's listing would be quadratic in a group. A phone's stored tree still has only the first 100.
- **Test.** `cases/rules/tag_remove_misses_copies_beyond_one_hundred.py`.
