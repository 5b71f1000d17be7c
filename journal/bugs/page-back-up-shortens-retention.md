# The page's "Back up" shortened a retention

**Found by** the independent test of the web page.

**Symptom.** Confirming the dialog for a directory that was backed up with `--keep-days 3650` cut its retention to 30 days.

**Cause.** The dialog filled in 30 and always sent `keep_days`.

**Fix.** It selects the existing backup, shows its retention, and sends `keep_days` only after the person has edited the field.

**Test.** `cases/backup-expiry/page_back_up_shortens_retention.py`.
