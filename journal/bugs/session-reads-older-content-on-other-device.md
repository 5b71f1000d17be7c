# A session read older content on another device

**Found by.** The check of clients' records against the promises.

**Symptom.** A client read a new version through a laptop that did not list it yet. With that response's token, an offline desktop served the old version.

**Cause.** The token covered only the replica's vector.

**Fix.** A token also names the revisions that its issuer has served ahead of its replica. Other devices wait for them as for any change. The issuer does not, because it refuses older content by itself.
Joining them into the vector would fail every request of the session on the issuer until its backlog had arrived. Exempting them there would be wrong, since a listing on another device can put the same ID into the vector.

**Cost.** About 20 bytes in such a token. An earlier release ignores them.

**Test.** `session_reads_older_content_on_other_device.py`.
