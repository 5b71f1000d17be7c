# A copy with a numbered name was never compared

**Found by** the review of the limits that the manual admitted.

**Symptom.** After `cp contract.pdf "contract (1).pdf"` to another device, both were on one device only.

**Cause.** Files were nominated only by an equal name, mtime or capture date.

**Fix.** Names are compared without the affixes of copies. A copy with an unrelated name and a new mtime is still counted as a separate file.

**Rejected.** Nominating by size alone: among millions of files most small sizes repeat, so nearly all would be read and fingerprinted.

**Cost.** None measured.

**Test.** `ReportTest.nominatesACopyWithANumberedName`.
