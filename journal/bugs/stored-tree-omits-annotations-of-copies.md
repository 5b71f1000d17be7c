# The stored tree lacked the annotations of copies

Found by the independent test of phones and access.

**Symptom.** Offline, a rule folder's file lost its copies' tags and rating, and a removed tag returned.

**Cause.** `TreeWalker.findDetails` asked for details without copies.

**Fix.** A file that has an annotated copy is exported as `stat` describes it. The page can find those copies by ID, and applies pending edits to them.

**Cost.** The export computes the canonical paths of such files. Not measured.

**Test.** `PhoneTreeIT.removalOfATagReachesTheCopies`.
