# Below a linked directory, the page showed and edited a copy's annotations

**Found by** the independent test of clients and connectors.

**Symptom.** In `/Album/trip`, a file showed the tags and rating of its copy in another directory, and rating it replaced the copy's rating too. The command line and the API showed neither.

**Cause.** The page took every path outside `/Devices` for a virtual folder, as [`set` once did](set-overwrites-unseen-note-of-copy.md).

**Fix.** The details, the selection and a phone's stored listings include copies only if the listed folder is on no device.

**Cost.** One more request when an entry outside `/Devices` is selected.

**Test.** `cases/phone/page_edits_copy_below_linked_directory.py`.
