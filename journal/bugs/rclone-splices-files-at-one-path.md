# rclone spliced two files that had one path

**Found by.** The independent test of reads and copies.

**Symptom.** A file was deleted and recreated, or swapped with another, between a broken WebDAV download and its resumption. rclone exited with 0 and bytes of both.
So it did after any replacement if the response had fitted into the socket buffers, or if one of its parallel ranges arrived late.

**Cause.** `AbortedTransfers` matched requests by file ID, while the client names a path. It also forgot a response once its last byte was sent.

**Fix.** A request also matches by the path in its URL. Finished responses are kept for 10 minutes, and the first range of another version is refused once, unless it starts the file again.

**Cost.** A program that reads ranges of a changing file without a validator gets one 409 per change. One more rename per response, and up to 1,024 empty files.

**Still open.** A resumption through another device. After a fully sent response, one that is repeated after the 409, or that comes 10 minutes or 1,024 responses later: the device cannot tell it from an unrelated range.
After a failed parallel download, rclone 1.60 keeps the incomplete file if it has the full size, so the case passes `--ignore-times`. [No server can prevent that](../torn-and-resumed-reads.md#rclone-keeps-a-file-with-a-hole).

**Test.** `cases/content/rclone_splices_files_at_one_path.py`, `AbortedTransfersTest` and `ContentApiTest`.
