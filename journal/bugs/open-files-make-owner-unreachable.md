# Idle open files made an owner unreachable

**Found by.** The independent test of clients and connectors.

**Symptom.** With 300 idle descriptors in one mount, every other device was refused the owner's files.

**Cause.** Each held a content stream, and the owner closed new streams beyond its limit.

**Fix.** At the limit the owner closes the stream that has waited longest for its client. A reader that goes on reconnects for the same version.

**Cost.** A handshake for such a reader.

**Test.** `cases/content/open_files_make_owner_unreachable.py`.
