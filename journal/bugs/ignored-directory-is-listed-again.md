# A directory was listed again just after it became ignored

**Found by** the simulator: `FILES` seed 90018852 on `5ebc067d`.

**Symptom.** A directory was replaced by its copy, and then ignored. It left the tree, returned 5 ms later, and stayed.

**Cause.** A pass had found the replaced name, and waited for the other end of a possible move. Another pass deleted the ignored record.
`ReplacementResolver` then read the name's status again, but not the ignore rules, and revived the record.

**Fix.** A replaced name whose record is gone is tested against the current rules.

**Cost.** One reading of the ignore files for each such name.

**Test.** `OutdatedObservationTest.replacedNameThatBecomesIgnoredIsNotRecordedAgain`.
