# A queued link hid a queued album of the same name

**Found by** the review of the fixes for phones.

**Symptom.** Offline, the new album `/Trip/rome` listed the files of a directory `rome` that had been added to `/Trip`. Files added to the album were then refused.

**Cause.** [Paths were resolved through queued links](queued-directory-link-does-not-open.md) before queued folders.

**Fix.** The folder keeps its name, as on a device.

**Cost.** That directory opens in `/Trip` only after the next sync.

**Test.** `cases/phone/queued_link_hides_queued_album.py`.
