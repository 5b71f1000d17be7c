# A phone lists the names of withheld files

**Found by** the independent test of the clients.

**Symptom.** `GET /v1/volumes` gave a read-only phone the names of an exported password file and of a file that an ignore line withholds. Neither had been indexed, and other members do not get those names. It also gives the ignore patterns and the excluded directories.

**Cause.** The route needs no owner role, and `VolumeEndpoints` writes `ignored_paths`, `ignored` and `ignore_rules` for every client.

**Fix.** Only the owner gets those names, the patterns and the warnings about them, from `volumes`, a rescan and `status`. A phone gets the counts.

**Test.** `cases/access/phone_lists_names_of_withheld_files.py`.
