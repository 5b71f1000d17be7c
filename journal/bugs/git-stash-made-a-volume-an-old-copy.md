# `git stash` made a volume an old copy

- **Found by** the independent test of disks and annotations.
- **Symptom.** The volume stopped listing and serving.
- **Cause.** `git add -A` had committed the marker, and the stash restored an outdated one.
- **Fix.** `.hometree/.gitignore` keeps git out. A repository that has already committed the marker needs `git rm -r --cached .hometree`.
- **Test.** `cases/volumes/git_stash_makes_volume_an_old_copy.py`.
