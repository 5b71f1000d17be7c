"""Comparing copies leaves the page cache to the index, which listings need (P2).

Trigger: two equal files of 16 MiB are hashed. Cause: their pages stayed cached, and a small NAS then read its index
from the disk again.
"""

import ctypes
import mmap
import os
import shutil

from household import run_case, start_household, wait_until

FILE_BYTES = 16 << 20


def count_cached_bytes(path):
    flags = ctypes.create_string_buffer(FILE_BYTES // mmap.PAGESIZE)
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        if ctypes.CDLL(None).mincore(address, ctypes.c_size_t(FILE_BYTES), flags):
            raise RuntimeError(f"mincore failed for {path}")
    return sum(flag & 1 for flag in flags.raw) * mmap.PAGESIZE


def find_violation():
    with start_household("nas") as (root, nas):
        (root / "disk").mkdir()
        (root / "disk/a.bin").write_bytes(os.urandom(FILE_BYTES))
        shutil.copy(root / "disk/a.bin", root / "disk/b.bin")
        nas.add_volume(root / "disk")
        if not wait_until(lambda: nas.call_api("GET", "duplicates")["total_count"] == 1):
            raise RuntimeError("the files were not compared within 60 s")
        cached_bytes = count_cached_bytes(root / "disk/a.bin") + count_cached_bytes(root / "disk/b.bin")
        if cached_bytes > FILE_BYTES:
            return f"expected at most {FILE_BYTES} cached bytes of the two files; got {cached_bytes}"


run_case(find_violation)
