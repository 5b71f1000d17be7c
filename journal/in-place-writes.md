# Writes that change no timestamp

**Problem.** A peer read the end of a 512 MB file during one `write()` over all of it, and kept the old bytes under the current entity tag for good.
Linux sets mtime and ctime when the call begins, so the checks around each chunk saw a stable file. The opposite fault had the same root: `chmod`,
`link` and `rename` set the ctime, so the mount gave `ESTALE` for unchanged bytes.

## Waiting for a running write

One thread overwrote 400 MB in one call. Once the ctime had changed, another made one call and read the last byte. One trial each; times are the call's wait.

| Call | ext4 | tmpfs | Btrfs | XFS |
|---|---|---|---|---|
| None | Old byte | Old byte | Old byte | New byte |
| `sync_file_range`, already in use | New, 196 ms | Old | Old, 208 ms | New, 220 ms |
| `lseek(SEEK_DATA)` at the end of the file | New, 69 ms | New, 162 ms | New, 72 ms | New, no wait |
| `pread` at the end of the file | Old | Old | Old | New, 69 ms |

The last two take the inode's lock and read nothing, so each open makes both. Write-back only helps when it is slower than the write.

| Rejected | Why |
|---|---|
| A read lease | It is refused while any program has the file open for writing, needs ownership, and blocks the next writer |
| Not serving a file whose ctime is recent | No age is enough for a large write to a slow disk |
| A new version at every notified write | A notification that arrives after the scan would invalidate every freshly saved file |

## Watching served files

Direct I/O holds the lock shared or not at all, so nothing can wait for it. inotify reports a write when it ends. `InodeWatches` watches the inodes
of the last 1,024 opened files and corrects the ctime that the file system layer reports: it adds the writes that left it unchanged, and keeps the
old value across a change of mode, owner, link count or name with no writer. The scanner needed no change. After an eviction or a restart the real
ctime returns, which costs one needless version.

Keeping the old ctime whenever no write was notified would miss a write through a mapping whose mtime is then restored, so it needs evidence of a
metadata change too. Both together, while the mapping is still open, are noticed only at its close.

Without `openat2` there is no descriptor to watch or lock; `OpenedPaths` adds the writes that the directory watch reports.

**Cost.** A local read of a small file over HTTP, median of 4,000, three alternating runs at a load average near 40: 1.94, 1.98 and 1.62 ms in 0.1.0;
2.50, 2.14 and 2.62 ms now, with all other changes of the read path.
