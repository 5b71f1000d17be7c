# Open files in a mount blocked the API

**Found by.** The independent test of the mount.

**Symptom.** With 2,049 idle open files, the device answered no request.

**Cause.** Each open file held an HTTP response, and so one of the device's 2,048 connections.

**Fix.** `OpenResponses` keeps those of the 128 files read last. Another file requests a range of its version at its next read.

**Cost.** A program that reads more than 128 files in turn makes a request per read.

**Test.** `cases/content/open_files_in_mount_block_api.py`.
