# `volume include` omitted the annotations of a renamed directory

- **Found by** the independent test of volumes.
- **Symptom.** An excluded directory was renamed, and its volume copied to a new disk. After `volume include` its notes stayed missing.
- **Cause.** Without its inode, an excluded entry matches only at its recorded path, so that no copy gets its annotations. No scan records a rename while it is excluded.
- **Fix.** `volume include` records where the directory is now (`IncludedPaths`), and an entry that was excluded before then also matches at its path below it. A rename inside the excluded directory still needs `missing attach` once the inodes have changed.
- **Test.** `cases/volumes/include_after_rename_omits_annotations.py`.
