# The preview kept old content

**Found by** the independent test of the web page.

**Symptom.** A save that moved the file far away in the order left its old content in the preview. After a deletion, Next skipped a file.

**Cause.** The focused entry was updated only from the loaded window, and Next added 1 to an index that the next file had already taken.

**Fix.** The check of the selection also updates the focused entry and its index. The preview says when its file has left, and steps from the gap.

**Cost.** None.

**Test.** `ConcurrentChangesIT.thePreviewFollowsAFileThatIsReorderedOrDeleted`.
