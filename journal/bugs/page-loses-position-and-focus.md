# The page lost the position in Photos, and the focus after Escape

**Found by** a tester of the web page, in Chromium.

**Symptom.** Clearing a search led to the top of Photos. After Escape in a note the arrow keys did nothing.

**Cause.** Photos is a rule, and so counted as a new search. Escape gave the focus to no element.

**Fix.** Photos keeps its position after a search, and Escape focuses the listing.

**Test.** `TimelineIT` and `PageAnswersIT.escapeSavesANoteAndCancelsATag`.
