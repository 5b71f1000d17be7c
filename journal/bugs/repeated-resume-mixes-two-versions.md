# A repeated `curl -C -` mixed two versions

**Found by.** The independent test of disks and copies.

**Symptom.** A download ran out of space, and the file was saved. The first resumption was refused, and the second appended the new version.

**Cause.** The response had fitted into the socket buffers. After a finished response only one range was refused, and none after 10 minutes.

**Fix.** A finished download is remembered like an unfinished one. Each open-ended range of another version, from inside it, is refused until that program has requested the new version from byte 0. That also covers `wget -c` of a file that has changed days later.

**Cost.** A program that has downloaded an earlier version, and wants only the end of the new one, must send `If-Range` or bound its range.

**Still open.** A resumption through another device, after an eviction from the table of 1,024, or after the same program has downloaded the new version elsewhere: [the device gets the same request from a client that holds nothing](../torn-and-resumed-reads.md#a-resumption-that-names-no-version).

**Test.** `repeated_curl_resume_mixes_two_versions.py`, `AbortedTransfersTest`.
