# A note was refused while its file was deleted and written again

**Found by** a tester of the web page, in Chromium.

**Symptom.** "No entry has the ID". The file also left the selection.

**Cause.** A save that deletes first gives the file a new ID, and nothing connects the two IDs of a file without annotations.

**Fix.** The page sends the refused edit as a phone sends an offline one, with the path that it saw. The scanner then connects the IDs, or the note is missing until the file returns. Retrying by path was rejected: it needs a timeout, and would annotate any file at that path. The selection takes the file that appears at the path within 2 minutes.

**Cost.** One request per reload for each deleted selected file, of which 20 are followed.

**Test.** `PageAnswersIT.noteAndSelectionSurviveASaveThatDeletesFirst` and `fileReturnsToAMultipleSelectionAfterASaveThatDeletesFirst`.
