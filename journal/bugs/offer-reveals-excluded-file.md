# An offer revealed a file in an excluded directory

- **Found by** the independent test of exclusions and access.
- **Symptom.** The answer was `digest_needed` only if the excluded directory had that name and size.
- **Cause.** `KnownContent` compared with the disk before it asked the ignore rules.
- **Fix.** A candidate that is not listed gives the answer of an absent file.
- **Test.** `offer_reveals_file_in_excluded_directory.py`.
