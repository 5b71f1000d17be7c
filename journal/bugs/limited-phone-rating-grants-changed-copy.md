# A limited phone's rating granted an omitted copy's later content

- **Found by** the review of the edits of omitted copies.
- **Symptom.** A phone rated a file whose omitted copy had moved to another volume. After that copy changed, the phone could read its new content.
- **Cause.** A delivery bound only its subject's revisions to their content, and not those of the [copies that it also rates](limited-phone-rating-leaves-copy-in-rule-folder.md).
- **Fix.** It binds those of every file that it edits.
- **Cost.** None.
- **Test.** `cases/phone/limited_phone_rating_grants_changed_copy.py`.
