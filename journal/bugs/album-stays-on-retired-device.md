# An album kept the file of a retired device

**Found by** the independent test of disks and annotations.

**Symptom.** A restored file was matched, but the album listed the retired laptop's entry, which cannot be read.

**Cause.** `Component.findPrimaryRow` preferred the member that stores an annotation.

**Fix.** Members of retired devices come last, and a retirement invalidates the derived listings. The old ID still names its own entry, which stays listed under `/Devices`.

**Cost.** Listings are derived again after a retirement.

**Test.** `ComponentTest.anAlbumLeavesTheMemberOfARetiredDevice`. The reference of `TreePropertyTest` has the same order.
