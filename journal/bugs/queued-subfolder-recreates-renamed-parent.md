# A phone's queued subfolder recreated its renamed parent

**Found by** the author of the page's folder actions by ID.

**Symptom.** A phone created `/Draft/Rome` offline while another device renamed `/Draft`. The delivery created a new `/Draft`.

**Cause.** The queue named a new folder, and the links into it, only by path.

**Fix.** These edits also carry `seen_ancestor`, the ID and path of the lowest stored folder above. The device replaces that part of the path. If the ancestor was deleted, the path applies as before.

**Cost.** None measured.

**Test.** `OfflineApiTest.queuedFolderAndItsLinkFollowARenamedParent`, and `cases/phone/queued_subfolder_recreates_renamed_parent.py` for the page.
