# A folder's deletion waited for an unrelated backlog

**Found by** the independent test of the folder fixes.

**Symptom.** A device on a slow link fetched a NAS's backlog. A desktop deleted an empty album and created another, which arrived only with the end of that backlog, after 26 s. With a rename in place of the deletion it took 6 s.

**Cause.** To keep [a deleted folder from returning](deleted-folder-returns-with-superseded-edit.md), a deletion depended on its writer's whole vector. The writer's later changes wait for it.

**Fix.** `DeletionDependencies` selects the revisions that can alter the deletion's effect: those of the subtree's folders, their properties, their present and removed links, and the locations of former children. A folder with a full history counts as a former child.

**Cost.** `Links` keeps a bitmap of removed links, and a deletion or restore reads the location of every folder.

**Tests.** `MergedFoldersTest.deletionAndRestoreDoNotWaitForAnUnrelatedBacklog`. `deletionIsNotAppliedBeforeTheRemovalOfAnUncoveredLink` fails without the links.
