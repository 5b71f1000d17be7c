# Linking a month reported an invalid ID

- **Found by** the independent test of the tree and its rules.
- **Symptom.** The error quoted an ID that the user had never typed.
- **Cause.** Only `set` and `tag` checked that an entry has a record.
- **Fix.** `ApiClient.statRecordedEntry` does so for them, `folder link`, `folder unlink` and `detach`.
- **Test.** `cases/rules/linking_a_month_reports_invalid_id.py`.
