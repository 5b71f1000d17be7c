# An Arabic locale stopped every scan

**Found by** the independent test of the core.

**Symptom.** With the JVM locale `ar_EG`, every scan of a volume with a file failed with "null; the scan will be retried". The launcher overrides `LANG` on Linux, so it was shown with `-Duser.language`. By reading, nothing overrides the regional settings of Windows and macOS.

**Cause.** `Sidecars` formats a repetition count into a regular expression with `%d` in the default locale, which writes other digits. Its class initializer then throws.

**Fix.** `Main` sets the root locale for formatting, so no `%d` anywhere writes other digits.

**Test.** `cases/rules/arabic_locale_stops_every_scan.py`.
