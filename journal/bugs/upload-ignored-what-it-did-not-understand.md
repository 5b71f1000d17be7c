# An upload ignored the headers and parts that it did not understand

**Found by** the independent test of the clients.

**Symptom.** A wrong ADLER32, form digest or `X-Expected-Entity-Length` was acknowledged. A gzip-coded body was stored as the file. The files of a nested part were dropped, and a form stopped at 1,000 files.

**Cause.** Each parser skipped what it did not know.

**Fix.** `VerifiedBodies` checks every stated digest and length, for each kind of upload and each part, and refuses a coding, or a digest header without a known algorithm. A form with a digest is verified before its first file is stored.
`FormParts` decodes a nested part, and refuses content without a name.

**Test.** `WebDavWriteTest.everyStatedDigestAndLengthIsCheckedAndNoCodingIsStored` and `formStoresTheFilesOfANestedPartAndRefusesContentWithoutAName`, which replace `webdav_acknowledges_upload_with_wrong_checksum.py`,
`webdav_stores_gzip_coded_body_as_the_file.py` and `form_upload_drops_files_of_nested_part.py`; `cases/uploads/form_with_over_1000_files_is_called_malformed.py`.
