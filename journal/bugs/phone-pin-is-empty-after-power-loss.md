# A phone's pinned file was empty after a power loss

Found by the independent test of outside specifications.

**Symptom.** The file returned 200 with no bytes, under "Ready for your trip".

**Cause.** Files and chunks were written with relaxed durability, so their blobs were not synced, while the next strict transaction made their keys durable.

**Fix.** Every transaction is strict. The first plan of a pin reads the last byte of each stored file, and downloads a truncated one again.

**Cost.** A sync for each pinned file and each 32 chunks. Not measured.

**Test.** `PhonePinsIT.everyWriteIsDurable`. The power loss itself was repeated on an ext4 image.
