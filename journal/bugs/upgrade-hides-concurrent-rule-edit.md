# An upgrade hid a concurrent rule edit of 0.1.0

**Found by** the independent test of the operator's tools.

**Symptom.** A laptop on 0.1.0 changed a rule while an upgraded desktop changed it too and renamed the folder. The laptop's rule was in no conflict or history.

**Cause.** `LegacyFolderEdits` examined only the winner of the folder's record, which was the rename.

**Fix.** It examines every leaf. A losing leaf's value is written with a timestamp below the property's winner, so it becomes a conflict without replacing the rule in effect.

**Cost.** A losing rename can bring the rule that it was based on into a conflict, if no edit of the property had seen that rule.

**Test.** `LegacyEditsTest.ruleThatLosesToARenameBecomesAConflict`.
