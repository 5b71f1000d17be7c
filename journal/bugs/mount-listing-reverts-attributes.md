# A slow listing made `stat` go back

**Found by.** The independent test of clients and connectors.

**Symptom.** While one program iterated slowly over a directory, `stat` returned old sizes and found deleted files.

**Cause.** readdirplus passed the attributes of an old snapshot to the kernel as fresh.

**Fix.** Once the session token shows that the tree has changed, the names still come from the snapshot, but their attributes from a new page at the same offset. A name that is not in that page is not cached.
The first attempt cached nothing after a change. With a lookup for each entry, `ls -l` of 150,000 entries took 349 s on a busy machine.

**Cost.** At most one request per 10 ms of listing, and after a change a second fetch of the remaining entries.

**Test.** `cases/content/mount_listing_reverts_attributes.py`.
