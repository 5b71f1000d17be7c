# The reference date went back

**Found by** the independent test of networks, clocks and power.

**Symptom.** A retirement, or a peer's start in 1970, brought old files back into `past-14d`.

**Cause.** The second-latest published date had no lower bound.

**Fix.** A retirement or a presence with an earlier date also records the current reference date. It is a lower bound, up to the latest date of any active device.

**Rejected.** A bound that never falls: two clocks that were once in the future would have fixed the date there for good.

**Cost.** One more revision with each such change.

**Test.** `cases/rules/reference_date_goes_back.py`.
