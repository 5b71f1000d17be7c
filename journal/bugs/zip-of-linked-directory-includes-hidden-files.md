# The ZIP of a linked directory had its hidden files

**Found by** the independent test of the page.

**Symptom.** "Download" on a directory in an album included files that the listing omits, and failed on a limited phone.

**Cause.** The page requested the directory's path below `/Devices`.

**Fix.** It requests the directory as a selection in the listing that shows it.

**Cost.** That archive has the directory's name as its top level.

**Test.** `cases/phone/zip_of_linked_directory_includes_hidden_files.py`.
