# Files are listed while their ignore file is absent (open)

- **Found by** the independent test of exclusions and access.
- **Symptom.** A directory that is copied into a volume lists the files that arrive before its ignore file, until that arrives. One that is being deleted lists them if the deletion pauses for 2 s after the ignore file.
- **Cause.** The disk has the files and no rule.
- **Test.** Two expected failures in `PendingRelaxationsTest`.

## Why no fix exists

Up to the arrival of the ignore file, a copy causes exactly the system calls of a copy of a directory that has none, whose files must be listed. A deletion that pauses after the ignore file causes exactly those of `rm .hometreeignore`, which must share the files. A scanner that lists them after any finite time does so in both histories, and a pause can outlast that time.

These options only shorten the exposure. They were compared by reading the code, and none was built.

| Option | Why not |
|---|---|
| List a new directory once it has stopped growing | A large import, or a directory that a camera keeps filling, shows nothing for its whole duration. A pause still leaks |
| Keep a deleted ignore file's rules until a command ends them | Deleting the file is the documented way to end them |
| Wait longer once the directory has shrunk | It misses a pause directly after the ignore file, and delays `volume rescan` for a person who deleted other files too |
