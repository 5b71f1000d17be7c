# A copied exclusion list hid a directory of another volume

- **Found by** the independent test of disks.
- **Symptom.** `rsync -a` from a mirror excluded the same path in the original. `volume include` had no effect on a read-only disk with another household's list.
- **Cause.** `.hometree/excluded` named no volume.
- **Fix.** It names its volume. Another volume's list is inherited once, by a volume without entries or for the very inode that it names.
- **Test.** `copied_exclusion_list_hides_directory_of_other_volume.py`, `include_has_no_effect_on_read_only_disk.py` and `ExcludedDirectoryTest`.
