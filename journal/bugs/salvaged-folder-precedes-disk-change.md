# A salvaged folder precedes an earlier disk change

**Found by** [a lead](../leads.md) from reading the code.

**Symptom.** After damage to an unsynced batch in both copies of the store, a peer shows a later folder without a file that was recorded before it, until that volume is scanned.

**Cause.** A salvage leaves disk entries to the scanner.

**A first attempt** salvaged disk entries like any other edit. It was given up because a copy has a new ID beside the original that an absent peer may hold.
The scanner's second observation has one too, and the host merges both alike. Waiting for the scan would keep saved edits on one damaged device for as long as a drive is away.

**Fix.** `DiskChangeCopier` copies them in order with the edits. Only the first pass does, and the device is recovering until it has ended, because a scan would record the same files.
A copy must fit the tree: its parent is live, its name is free, it closes no cycle, and a deleted directory is empty. Otherwise the change has depended on a destroyed one,
and the scanner could take two files with one name for duplicates and join their annotations.

Copying every disk change was too much. `DISKS` seed 330000641 showed a copy beside its original, which `MarkedVolumesHaveOneWriter` took for a second writer.
Now only the changes before the last edit are copied, and that invariant knows a copy by its author, timestamp and value.

**Tests.** `SalvageTest.salvagedFolderDoesNotPrecedeAnEarlierDiskChange`, `diskChangesAreSalvagedUnlessTheyContradictTheTree` and `deviceIsRecoveringUntilItsEditsAreSalvaged`.
The tests of substitutes now damage the batch that records the file, since an intact one gets a copy.

**No fix can exist if the disk change is in the destroyed batch.** Take two histories in which that batch recorded different files on a drive that has since been lost, and no peer has received it.
The stores are equal afterwards, so no program shows the right file in both. It could only withhold every later edit for good, and those were confirmed as saved. So they show without it
(`SalvageTest.salvagedFolderShowsWithoutTheDiskChangeInTheDestroyedBatch`). More generally, once a device's own batch is destroyed, no state with one of its later edits is a prefix of its changes.
The same holds for an intact change that does not fit the tree: the destroyed batch may have given its parent any name, or moved the holder of its name anywhere.
