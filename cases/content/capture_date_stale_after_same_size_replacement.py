"""A photo that is replaced by one of equal size and mtime gets its new capture date and thumbnail.

Promise: "Save by renaming a temporary file over the original: Same ID, new revision" (docs/matching.md); "a second
pass reads the date of each new or changed photo" (docs/media.md). Trigger: a save by rename that preserves the size
and mtime of a file without a copy, as `exiftool -P -AllDates+=...` or `-Orientation=...` does. `--control` does not
preserve the mtime. Cause: EntryRecorder took the new inode for a copy and requested no date.

Found by: the independent test of everyday use, on bf24f69.
"""

import os
import struct
import sys
import zlib

from household import run_case, start_household, wait_until

IS_CONTROL = "--control" in sys.argv
TREE_PATH = "/Devices/laptop/pictures/photo.png"
MODIFIED_SECONDS = 1_600_000_000


def encode_chunk(chunk_type, payload):
    return struct.pack(">I", len(payload)) + chunk_type + payload + struct.pack(">I", zlib.crc32(chunk_type + payload))


def encode_exif(year):
    directories = struct.pack(">HHHIII", 1, 0x8769, 4, 1, 26, 0) + struct.pack(">HHHIII", 1, 0x9003, 2, 20, 44, 0)
    return b"MM\0*\0\0\0\x08" + directories + f"{year}:06:14 10:00:00\0".encode()


def write_photo(path, year, pixel, modified_seconds):
    path.write_bytes(
        b"\x89PNG\r\n\x1a\n"
        + encode_chunk(b"IHDR", struct.pack(">IIBBBBB", 16, 16, 8, 2, 0, 0, 0))
        + encode_chunk(b"eXIf", encode_exif(year))
        + encode_chunk(b"IDAT", zlib.compress((b"\0" + pixel * 16) * 16, 0))
        + encode_chunk(b"IEND", b"")
    )
    os.utime(path, (modified_seconds, modified_seconds))


def get_thumbnail(device):
    status, content = device.send_request("GET", "thumbnail", id=device.stat_path(TREE_PATH)["id"])
    if status != 200:
        raise RuntimeError(f"GET thumbnail returned {status}: {content[:300]}")
    return content


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "pictures").mkdir()
        photo_path, temporary_path = root / "pictures/photo.png", root / "pictures/photo.png_exiftool_tmp"
        write_photo(photo_path, 2018, b"\xff\0\0", MODIFIED_SECONDS)
        laptop.add_volume(root / "pictures")
        old_thumbnail = get_thumbnail(laptop)

        write_photo(temporary_path, 2019, b"\0\0\xff", MODIFIED_SECONDS + (60 if IS_CONTROL else 0))
        temporary_path.replace(photo_path)
        laptop.rescan_volumes()

        violations = []
        if not wait_until(lambda: get_thumbnail(laptop) != old_thumbnail, 5):
            violations.append("the thumbnail shows the old content")
        laptop.send_request("GET", "content", path=TREE_PATH)
        laptop.rescan_volumes()
        if not wait_until(lambda: laptop.stat_path(TREE_PATH)["taken"].startswith("2019"), 5):
            violations.append(
                f"taken is {laptop.stat_path(TREE_PATH)['taken']} after "
                f"a read and two rescans, expected 2019-06-14T10:00:00"
            )
        return "; ".join(violations)


run_case(find_violation)
