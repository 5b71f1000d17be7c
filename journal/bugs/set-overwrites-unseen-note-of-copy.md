# `set` overwrote the unseen note of a copy

**Found by** the independent test of clients and connectors.

**Symptom.** Below a linked directory, `stat` showed no note, and `set note=` replaced the note of a copy on another device.

**Cause.** `SetCommand` took every path outside `/Devices` for an entry that stands for its copies. It also replaced a copy's value that the entry's own value concealed.

**Fix.** It edits copies only if the parent is no disk directory, and only the attributes whose values the entry shows.

**Cost.** One more request for a file that has annotated copies. Clearing a field can reveal a copy's different value.

**Test.** `IdentityCommandsTest.anEditChangesOnlyTheValuesOfCopiesThatItsPathShows`.
