# A case set a phone's quota below its usage

**Found by** the test suite on 8 cores: `cases/phone/full_storage_refuses_offline_edit.py` failed in 5 of 15 runs under load.

**Cause.** Just after a start, Chromium's estimate can omit IndexedDB. The case took that for the usage, and so left the database no room at all. Both traced failures had such an estimate, and none of the five traced passes.

**Wrong guesses.** That the page now wrote its reserve too late, and that the quota reflected the reserve's deletion too late. Neither change helped, and both were removed.

**Fix.** The case waits for an estimate that includes the database. Its quota still equals the usage.
