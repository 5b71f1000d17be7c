# Listings waited seconds after a device was renamed or retired

**Found by.** The [final check](../final-check.md); traced in the full-size check on one machine.

**Symptom.** When a wiped laptop added its volumes and retired its old member, phones listed nothing for 3 s at a time.

**Cause.** Any change of a volume's path classified all rows as clutter or not again, and every rule waited for that, also one that lists clutter.

**Fix.** All rows are classified again only if a pattern tells the old path from the new one. A rule that always includes clutter does not wait for the classification.

**Still open.** A start without an index image derives the names of all rows before its first rule folder: 4 to 6 s on a phone with 3 million files, on a busy host. A state transfer or a checkpoint outdates the image until the device is quiet.
Listening only after that would move the wait, not shorten it. The full-size check reports it.

**Test.** `ClutterTest.renamedDeviceKeepsTheClassificationIfNoPatternNamesIt` and `patternThatNamesAVolumeFollowsItsPath`.
