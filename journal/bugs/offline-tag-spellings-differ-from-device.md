# A phone showed one tag as two, and its edits conflicted with each other

**Found by** the independent test of clients and connectors, and reproduced by the review of its fixes.

**Symptom.** Offline, adding `STRASSE` to a file tagged `Straße` showed both. Removing either removed both on the device, and removing `Straße` left a conflict.

**Cause.** The page compared tags in lower case, and the device by case folding.

**Fix.** `foldCase` folds as the device does. The page uses it for tags and for the names in paths.

**Cost.** Folding each name during an offline path lookup, not measured.

**Test.** `cases/phone/offline_tag_spellings_differ_from_device.py`.
