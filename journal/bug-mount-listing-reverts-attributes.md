# A slow listing made `stat` go back

**Found by.** The independent test of clients and connectors.

**Symptom.** While one program iterated slowly over a directory, `stat` returned old sizes and found deleted files.

**Cause.** readdirplus passed the attributes of an old snapshot to the kernel as fresh.

**Fix.** Their timeout is reduced by the time since the snapshot was last known to be current, which an unchanged session token shows. Without that check, every long listing would need a lookup for each entry.

**Cost.** One request per 10 ms of listing. If the tree changes anywhere during a long `ls -l`, each remaining entry is looked up.

**Test.** `cases/content/mount_listing_reverts_attributes.py`.
