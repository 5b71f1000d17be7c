# Salvaging many edits of one file blocked all writes

**Found by** the independent test of the core.

**Symptom.** After 100,000 edits of one file were salvaged, an edit got no response in 60 s.

**Cause.** Each copy added a `salvaged:` property to the file, and finding a property is linear in their number.

**Fix.** One property names up to 1,024 originals, and other writes run between the salvage's commits.

**Cost.** Version 0.2.0 would read only the first original of each property.

**Test.** `SalvageTest.manyEditsOfOneFileAreSalvagedInBoundedCommitsWithFewProperties`.
