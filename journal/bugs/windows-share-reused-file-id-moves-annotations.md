# A reused file ID on a Windows share moved a tag

**Found by.** The independent test of outside specifications.

**How it showed.** On a network drive, a new file got a deleted file's tag.

**Cause.** Samba calls its file system NTFS, so its inode numbers passed for unique file IDs.

**Fix.** On a remote drive an identity is not unique and includes the size and mtime, as on NFS. Treating a share as FAT was rejected, because that would ignore
its ctime.

**Cost.** The first scan of a share after the upgrade matches its entries by path, and compared files get a new content version.

**Test.** `cases/identity/windows_share_reused_file_id_moves_annotations.py`, under Wine. Its share is an image of its own, because on the shared temporary directory the set-up once did not get the freed inode.
