# A salvaged edit superseded a value that it had never seen

**Found by** the simulator: `DISKS` seed 90012690 on `5ebc067d`.

**Symptom.** A device set and removed a tag, and salvaged the removal. The same tag, set concurrently on another device, vanished without a conflict.

**Cause.** `Transaction.putSalvaged` superseded every leaf with the body of a parent, including those that had arrived since the original edit.

**Fix.** Such a leaf also needs a parent's timestamp, which only its salvaged copy has.

**Cost.** None.

**Test.** `SalvageTest.copyDoesNotSupersedeAConcurrentEditThatEqualsItsParent`.
