# One exFAT disk counted as two copies

**Found by.** The independent test of the operator's tools.

**Symptom.** A disk was added on a laptop, and later on a desktop under another name. Its only file was reported as two confirmed copies.

**Cause.** Without stable inodes, the disk passed for a marked copy of itself and became a second volume, and its files passed for separate storage.

**Fix.** A volume that is created over another's marker records that as its `origin`. Equal files without stable inodes in different volumes of one origin share their storage.
The file system's serial number would be exact, but reading it needs root or udev.

**Cost.** A copy from one FAT disk to another that includes the marker counts as no copy. Delete `.hometree/volume` before adding the copy.

**Test.** `cases/content/exfat_disk_on_two_devices_counts_twice.py`.
