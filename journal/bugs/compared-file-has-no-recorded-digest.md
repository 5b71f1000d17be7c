# A phone got no digest for a compared file

- **Found by.** The review of the fix for moved pinned files. Priority 3.
- **Symptom.** `GET /v1/digest` returned null for a small confirmed copy, so a phone could not prove that it holds that file's bytes.
- **Cause.** The route read only the property `sha256`, and a small file's digest is its fingerprint.
- **Fix.** It reads both, at no cost.
- **Test.** `cases/phone/compared_file_has_no_recorded_digest.py`.
