# Removing a tag with two spellings caused a conflict

Found by the independent test of phones.

**Symptom.** A phone removed a tag that two devices had written as "Italy" and "italy", and the file then had a conflict.

**Cause.** The edit named only the shown spelling as its base.

**Fix.** It names the revisions of all spellings.

**Test.** `removal_of_tag_with_two_spellings_conflicts.py`.
