# A walk of a grouped folder was quadratic in its groups

**Found by** reading the code, after the [same fault in `du`](du-is-quadratic-in-groups.md).

**Symptom.** `ls -R`, `get`, a pin and the mount resolve each group by its path, and each resolution took time for all groups.

**Cause.** `Navigator.findChild` built and folded the names of all siblings.

**Fix.** A group that is spelled as it is listed, without a suffix, is looked up directly. [The cost of one entry](../cost-of-one-entry.md) has the figures.

**Test.** `HeapBoundsTest.walkByPathAllocatesInProportionToTheGroups`.
