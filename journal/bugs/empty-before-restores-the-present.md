# `--before ""` restored the present

- **Found by** the independent test of backups.
- **Symptom.** A script with an unset variable got the newest files, with status 0.
- **Cause.** The API takes an empty parameter as absent.
- **Fix.** The command refuses it.
- **Test.** `cases/backups/restore_omits_names_that_exfat_forbids.py`.
