# Versions revealed the names of excluded files

- **Found by** the independent test of uploads.
- **Symptom.** After a WebDAV client deleted a directory, every member listed the names, sizes and mtimes of the excluded files in it.
- **Cause.** The deletion moves unlisted entries too, and the versions were listed from the disk.
- **Fix.** For another member, `DisplacedFileFilter` applies the rules of the former path and the ignore files inside the version. A restore puts every file back, and counts only the listed ones.
- **Test.** `versions_reveal_excluded_names.py`.
