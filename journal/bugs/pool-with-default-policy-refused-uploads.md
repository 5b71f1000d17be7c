# A mergerfs pool with the default policy refused uploads

**Found by** an independent test of uploads.

**Symptom.** An upload into a new directory got 507 with "Invalid cross-device link".

**Cause.** A policy that preserves paths renames only into a directory that the file's own branch has. The pool had created the directory on another branch than the staged file.

**Fix.** After that error the host creates the directory, with its permissions, on the file's branch and renames again. A copy instead of the rename would write each byte twice, and needs an unlisted name in the target directory.

**Cost.** Under such a policy all uploads go to the disk that has `.hometree`, and are refused once that disk is full. The host needs write access to the branch.

**Test.** `cases/uploads/pool_with_default_policy_refuses_uploads.py`.
