# A rename deleted a pinned file from the phone

Found by the independent test of phones and access.

**Symptom.** The phone downloaded the same bytes again, and deleted the stored ones although that failed.

**Cause.** Files were found by revision, which a rename changes.

**Fix.** The stored tree has content versions, and a stored file also matches by its entity tag. The keys stay as they were, so nothing is migrated.

**Cost.** One more column in each chunk, so the first sync after the upgrade fetches the listings again.

**Test.** `PhonePinsIT.renamedFileStaysAndNewFileEndsReadiness`.
