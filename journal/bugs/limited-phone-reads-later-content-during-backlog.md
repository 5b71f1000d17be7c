# A limited phone reads what was written after a file left its folders

**Found by** the independent test of the clients.

**Symptom.** A laptop served a phone that was paired with `--folder`, while it received a backlog from the NAS at 50 kB/s. On the NAS, one blank form was moved out of the granted directory and another was removed from the granted album. Both were then filled in. The phone read the filled-in forms, through the API and through WebDAV.

**Cause.** An owner serves its newest version, which can overtake the records. `Exchange.createReadAuthorizer` waits for the record of that version only if the file shares its annotations. Otherwise it checks the grant against the state before the move. Archives and thumbnails use the same check.

**Fix.** For a limited phone, every version that is newer than the listed one waits for its record, and the grant is checked against that state.

**Cost.** While the member has a backlog from the owner, a limited phone gets `replica_behind` for a file that has changed meanwhile.

**Test.** `cases/access/limited_phone_reads_later_content_during_backlog.py`.
`RemoteScopedReadTest` required the read ahead of the record; it now requires the refusal, and the new bytes once the record has arrived.
