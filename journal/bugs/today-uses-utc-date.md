# `today` was the date in UTC

**Found by** the independent test of networks, clocks and power.

**Symptom.** In Los Angeles at 19:00, `modified:today` was empty.

**Cause.** Devices published their UTC date, and rules read it in the household's zone.

**Fix.** They publish the date in that zone.

**Cost.** None measured.

**Test.** `cases/rules/today_uses_utc_date.py`.
