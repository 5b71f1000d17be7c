# `volume include` refused a path with a suffix

- **Found by** the independent test of the operator's tools.
- **Symptom.** It refused the path that `volume exclude` had just accepted.
- **Cause.** It compared a tree path with the names on the disk.
- **Fix.** It also tries the path without its suffixes.
- **Test.** `cases/volumes/include_refuses_listed_path_of_clashing_directory.py`.
