# A concurrent detachment loses an overwritten note

**Found by** the independent test of the fixes of annotations.

**Symptom.** An offline device saves a note on each of two connected files, while another detaches the first. That file has no note after the sync. It keeps its note if the sync precedes the detachment.

**Cause.** `MisplacedEdits` examines only leaves, whereas `Detachment` also reads the history.

**Fix.** None yet.

**Test.** `cases/identity/concurrent_detach_loses_overwritten_note.py`, an expected failure.
