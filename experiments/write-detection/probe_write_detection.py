"""Prints what Linux reveals, without a lease, about a mapped write and about a write through a new hard link.

Run it as root with a directory on ext4. See journal/bugs/read-lease-refuses-nonblocking-writer.md and
journal/bugs/rewritten-hard-link-stays-a-copy.md.
"""

import ctypes
import mmap
import os
import select
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_CACHESTAT = 451
IN_ALL_EVENTS = 0xFFF
NOBODY_ID = 65534
FILE_COUNT = 50_000


def watch_path(path):
    inotify = LIBC.inotify_init()
    assert LIBC.inotify_add_watch(inotify, bytes(path), IN_ALL_EVENTS) >= 0
    return inotify


def read_event_masks(inotify):
    data = os.read(inotify, 65536) if select.select([inotify], [], [], 0)[0] else b""
    masks = []
    while data:
        _, mask, _, name_length = struct.unpack_from("iIII", data)
        masks.append(hex(mask))
        data = data[16 + name_length:]
    return masks


def count_dirty_pages(descriptor):
    counts = (ctypes.c_uint64 * 5)()
    assert LIBC.syscall(SYS_CACHESTAT, descriptor, (ctypes.c_uint64 * 2)(), counts, 0) == 0
    return counts[1]


def observe_change(path, is_mapped_write):
    path.write_bytes(b"a")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
        os.fdatasync(file)
        before, inotify = path.stat(), watch_path(path)
        time.sleep(0.02)
        if is_mapped_write:
            mapping[0] = ord("b")
            mapping.flush()
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        else:
            path.chmod(before.st_mode)
        fields = ("st_atime_ns", "st_mtime_ns", "st_ctime_ns", "st_mode", "st_blocks")
        changed_fields = [field for field in fields if getattr(before, field) != getattr(path.stat(), field)]
        command = ["grep", "-qsF", path, f"/proc/{os.getpid()}/maps"]
        is_visible = subprocess.run(command, user=NOBODY_ID).returncode == 0
        print(f"{is_mapped_write=} {changed_fields=} events={read_event_masks(inotify)}", end=" ")
        print(f"dirty_pages={count_dirty_pages(file.fileno())} mapping_visible_to_other_user={is_visible}")


def observe_link(root):
    directory = root / "volume"
    directory.mkdir()
    paths = [directory / str(index) for index in range(FILE_COUNT)]
    for path in paths:
        path.touch()
    directory_watch, inode_watch = watch_path(directory), watch_path(paths[0])
    (root / "link").hardlink_to(paths[0])
    (root / "link").write_bytes(b"b")
    (root / "link").unlink()
    print(f"directory_events={read_event_masks(directory_watch)} inode_events={read_event_masks(inode_watch)}")
    print("max_user_watches=" + Path("/proc/sys/fs/inotify/max_user_watches").read_text().strip())
    start_time = time.monotonic()
    for path in paths:
        path.stat()
    print(f"cached_stat_microseconds={(time.monotonic() - start_time) * 1e6 / FILE_COUNT:.1f}")


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as temporary:
    for is_write in (False, True):
        observe_change(Path(temporary, "file"), is_write)
    observe_link(Path(temporary))
