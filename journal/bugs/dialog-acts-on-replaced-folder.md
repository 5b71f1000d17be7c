# A dialog acted on another folder

**Found by** the independent test of the web page.

**Symptom.** While Delete was open on `/Draft`, another device renamed it and created a new `/Draft`, which was then deleted. Adding to a folder, moving, creating a subfolder, downloading and the prompt of `folder delete` had the same mistake.

**Cause.** The request named the folder by path.

**Fix.** The folder endpoints take IDs, which `TreeEditor.editWithFolderPaths` resolves in the state that the write uses. The chooser remembers the ID of each folder that it has shown. A download looks up the current path when it is confirmed.

**Cost.** New optional members in the API.

**Test.** `ConcurrentChangesIT.deletesTheFolderThatTheDialogNamed`, `ConcurrentChangesIT.linksIntoTheChosenFolder`, `ConcurrentChangesIT.movesTheChosenFolderIntoTheChosenParent`, `ConcurrentChangesIT.createsASubfolderInTheChosenParent`, `CommandLineIT.deletesTheFolderThatThePromptNamed`.
