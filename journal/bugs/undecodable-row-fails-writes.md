# A write that could not decode a damaged row started no repair

- **Found by.** The simulator: seed 130064816 of `FILES` at `c3b91d4c`. Priority 3.
- **Symptom.** A change of a member failed with "unexpected end of data" for as long as no client read the tree.
- **Cause.** Only unexpected exceptions led to a verification of the index, and `MalformedDataException` counted as expected.
- **Fix.** A write that fails with it verifies the index.
- **Cost.** One pass over the index for each such failure.
- **Test.** `IndexDamageTest.aWriteThatCannotDecodeARowStartsTheRepair`.
