# A limited phone's lower rating leaves a copy's old rating listed

- **Found by** the review of the rating of shown copies.
- **Symptom.** Two copies are rated 5. After 2 stars on a phone that is limited to a folder with the rule `rating:5`, the folder lists the other copy. The rating is saved on the first.
- **Cause.** A scope holds only the listed member of a group of copies.
- **Fix.** The device repeats a delivered rating, or the removal of a tag, on the copies that have the same value and that a rule of the phone's folders matches. Other copies stay unchanged.
  The first fix omitted `POST /v1/edits`, as the review of the limited phone's edits found. Both routes now use `CopyEdit`.
- **Cost.** The repeated edits count towards the limit of 10,000 in a request.
- **Tests.** `ScopeTest.omittedCopyIsEditableOnlyIfTheRuleMatchesIt`, `cases/access/limited_client_edit_leaves_copy_in_rule_folder.py` and `cases/phone/limited_phone_rating_leaves_copy_in_rule_folder.py`.
