# A session read an older version on another device

**Found by** the independent test of the core.

**Symptom.** A laptop that was receiving a backlog served the new version of a file from its owner. With the session token of that response, an offline desktop answered 200 with the older version from its cache.

**Cause.** An owner may serve a revision that has not replicated yet. `SessionGate.issueToken` covers only the vector of the replica and the token of the request, and not the served revision.

**Fix:** open.

**Test.** `cases/sync/session_reads_older_content_on_other_device.py`.
