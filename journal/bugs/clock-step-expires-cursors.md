# A step of the clock expired all cursors

**Found by** the independent test of the core.

**Symptom.** After the wall clock was set forward, the next page of any listing got `cursor_expired`.

**Cause.** Idle times were measured with the wall clock.

**Fix.** `Tree.start` uses the monotonic clock.

**Cost.** None measured.

**Test.** `cases/folders/clock_step_expires_cursors.py`.
