# A reinstalled device deleted the entries of an absent pool disk

**Found by.** The independent test of the operator's tools.

**How it showed.** A NAS added its volume again before one disk of the pool was mounted, and that disk's files were recorded as deleted.

**Cause.** The branches were stored only locally.

**Fix.** The host records them in the volume's property `pool_branches:`. The local value of 0.2.0, which has the same encoding, is read until that exists.

**Cost.** A volume that moves to a pool of other disks needs `volume accept` on a new device too.

**Test.** `MountsTest`: `reinstalledDeviceKnowsPoolBranches`.
