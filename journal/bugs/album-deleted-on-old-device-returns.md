# An album that version 0.2.0 deleted returned after the upgrade

**Found by** the independent test of the upgrade, before any release had it.

**Symptom.** A bundle of an upgraded desktop reached a laptop that still ran 0.2.0. The laptop deleted an album that the
desktop had edited. After the laptop's upgrade, the album was back on both.

**Cause.** Links now write the folder's property `edited`, which a deletion must have seen. Version 0.2.0 leaves it out of a
deletion's vector. The state directory and the peer protocol had new versions, but bundles did not.

**Fix.** Bundles have version 4, so 0.2.0 refuses them and asks for an upgrade.

**Cost.** Until a device is upgraded, a drive carries only its own changes to the upgraded ones.

**Test.** `ReleasedStateTest.exportsBundlesOfALaterVersion`.
