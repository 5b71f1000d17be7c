# A phone lost edits whose base its member lacked

Found by the independent test of phones.

**Symptom.** After "Use it as it is", the removal of a tag did nothing and a note stayed refused, although the member with the tag and the file returned. Exported edits ended the same way when they were imported through a member that was behind.

**Cause.** A member tested an edit's references only if it was behind the session, and the choice or the import had replaced that session. It then wrote a receipt for a removal of nothing, or answered `not_found`.

**Fix.** `DeliveryBases` tests the references of each delivery, and answers `missing_base` until they arrive or no active member has them. The page keeps such an edit, and sends those that do not build on it. See [the design](../phone-durable-facts.md).

**Test.** `accepting_older_tree_drops_pending_edits.py`, `import_through_member_that_is_behind.py`, `AnyMemberTest.editWithoutItsBaseWaitsWhileAnotherMemberMayHaveIt` and `editWhoseBaseNoMemberHasIsApplied`.
