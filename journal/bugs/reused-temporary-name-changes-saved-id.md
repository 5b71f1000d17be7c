# A saved file lost its ID when the temporary name was used again

**Found by** the simulator: `FILES` seed 70088799 on `d1ff9c5b`. Its reinstallations play no part.

**Symptom.** One pass saw `mv f.new f` and another `f.new`. Half a second later `f` was deleted and got the ID of `f.new`, with a note that had been written on the new `f.new` meanwhile.

**Cause.** The pass recorded two saves. `AssumedSaves` then found the previous inode of `f.new` at `f`, and corrected that save to a move, although the pass had known where the inode was.

**Fix.** `ReplacementResolver` registers no assumed save for an inode that the same pass takes for the new version of another file.

**Cost.** None known.

**Test.** `ReplacedNameTest.saveKeepsItsIdWhenTheTemporaryNameIsReused`.
