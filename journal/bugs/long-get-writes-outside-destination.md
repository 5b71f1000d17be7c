# A long `get` wrote files beside its destination

- **Found by** the independent test of spooled listings.
- **Symptom.** With a destination whose real path is not UTF-8, 950 of 1,500 files arrived, a new directory appeared beside it, and the exit status was 1.
- **Cause.** The part of the plan in the temporary file stored absolute targets as strings, which replaces undecodable bytes.
- **Fix.** It stores them relative to the destination.
- **Test.** `cases/limits/long_get_writes_outside_destination.py`.
