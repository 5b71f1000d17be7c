# A limited phone's lower rating leaves a copy's old rating listed (open)

- **Found by** the review of the rating of shown copies.
- **Symptom.** Two copies are rated 5. After 2 stars on a phone that is limited to a folder with the rule `rating:5`, the folder lists the other copy. The rating is saved on the first.
- **Cause.** A scope holds only the listed member of a group of copies.
- **Not built.** Repeating the rating would let the phone change files outside its scope.
- **Test.** `cases/phone/limited_phone_rating_leaves_copy_in_rule_folder.py`, expected to fail.
