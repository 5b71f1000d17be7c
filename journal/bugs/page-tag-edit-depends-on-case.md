# The page's edit of a tag depended on its case

**Found by** the independent test of phones and the page.

**Symptom.** Adding `Beach` to a selection in which a file had `beach` always failed as "changed elsewhere". A phone's removal made a false conflict.

**Cause.** The page looked up the base revision, and applied queued edits, by the exact spelling.

**Fix.** Both use the spelling that the entry has.

**Cost.** None measured.

**Test.** `cases/phone/page_tag_edit_depends_on_case.py`.
