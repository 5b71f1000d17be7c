# A large WebDAV upload never saw its 401

**Found by** an independent test of uploads.

**Symptom.** A client that sends its password only after a challenge, and reads only after it has sent the body, failed from 3 to 8 MB on.

**Cause.** The server discarded 2 MiB of an unauthorized body and then closed the connection.

**Fix.** It discards up to 1 GiB of a WebDAV `PUT` or `POST`, without a thread or a buffer.

**Cost.** A client without a password can send that much on one connection.

**Test.** `cases/uploads/webdav_upload_of_large_photo_fails_before_login.py`.
