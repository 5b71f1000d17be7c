# A restored device that knows no peer lists a later volume twice

**Found by** the independent test of the operator's tools.

**Symptom.** The backup precedes both a volume and every other member. After the restore, `accept-stale` and `volume add`, a later member syncs, and the directory is listed as two volumes.
They do not count as copies. `volume remove` with the earlier volume's ID leaves one, with the annotations.

**Cause.** `VolumeRegistrar` [waits for a peer](restored-device-duplicates-portable-volume.md) only if it knows one.

**Open.** `volume add` sees the same state and disk as in a household that never had a second device, where the records are lost and it must create a volume.
A refusal would therefore have to be overridden, with the same result. Removing the earlier volume when its records arrive was not tried.

**Test.** `cases/identity/restored_lone_device_lists_volume_twice.py`, an expected failure.
