# An empty mount point kept its deleted parent listed

**Found by.** The independent review of the volume fixes.

**How it showed.** A directory in which an empty tmpfs had been mounted was deleted. It stayed listed, with a problem, until `volume accept`. No release had this bug.

**Cause.** `MissingEntries` kept every former mount point below a deleted directory.

**Fix.** It keeps only those with entries.

**Cost.** None.

**Test.** `MountsTest`: `mountPointWithoutEntriesIsDeletedWithItsParent`.
