# A lower rating on the page left a copy's old rating listed

**Found by** the independent test of the page.

**Symptom.** Two copies were rated 5. After 2 stars on the page, the file stayed in a folder with the rule `rating:5`.

**Cause.** The page repeated only removals on the copies.

**Fix.** It also changes the rating of each copy that has the shown one, as `set` does.

**Cost.** One request per annotated copy for a rating.

**Test.** `cases/phone/page_rating_leaves_copy_in_rule_folder.py`.
