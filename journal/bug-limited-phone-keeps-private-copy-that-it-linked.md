# A limited phone keeps a private copy that it linked (open)

- **Found by** the author of the restrictions on inherited links.
- **Symptom.** A phone links or tags a copy that it sees only by an inherited link. It still reads the copy after that is rewritten.
- **Cause.** An edit grants the entry on which it was made, and no record says that a limited phone made it.
- **Considered, not built.** Refusing such edits would also refuse them for every file that has moved to another volume.
- **Test.** The case of this name, expected to fail.
