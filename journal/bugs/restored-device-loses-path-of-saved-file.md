# A restored device lost the path of a file in a renamed directory

**Found by** the simulator: `FILES` seed 24596 on `4968949`, which was never fixed. A test written from its description still failed.

**Symptom.** A directory was renamed after a backup. It was then replaced by its copy, a tagged file in it was saved, and the device was restored. The tag stayed missing after the sync.

**Cause.** The device deleted the directory under its earlier name, and `PathMatcher` built the file's last path from that deletion.

**Fix.** It also tries the path by the last live revision of each ancestor.

**Cost.** One more walk up the tree for each deleted entry that has no replacement.

**Test.** `CombinedChangesTest.restoredDeviceFollowsSaveInARenamedAndReplacedDirectory`.

The other tests of that class follow the descriptions of [seeds](../simulated-files.md#still-failing) 1628, 2470, 201013, 201183, 33265 and 5123, and a move into an unwatched directory
whose old name is read first. They passed without a fix. Seeds 500315, 501456, 501828, 502711 and 502880 have no description to follow.
