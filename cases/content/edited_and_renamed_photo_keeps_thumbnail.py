"""A thumbnail shows the bytes that a connected owner has scanned.

A photo without a digest is edited in place, with its size and mtime kept, and renamed. The rename explains its ctime,
so it keeps its content version until it is read, and the cached thumbnail must not be served
without opening the file. --control omits the rename.

Found by: the developer of the content fixes.
"""

import os
import time

from client_support import IS_CONTROL, create_media_file, require, stop_device
from household import run_case, start_household


def get_thumbnail(device, name):
    status, content = device.send_request("GET", "thumbnail", path=f"/Devices/laptop/pictures/{name}")
    require(status == 200, f"GET thumbnail returned {status}: {content[:300]}")
    return content


def write_photo(path, content):
    path.write_bytes(content.ljust(4096, b"\0"))
    os.utime(path, (1_600_000_000, 1_600_000_000))


def find_violation():
    with start_household("laptop") as (root, laptop):
        for color in ("red", "blue"):
            create_media_file(root / f"{color}.jpg", f"color={color}:size=16x16", "-frames:v", "1")
        photo_path = root / "pictures/photo.jpg"
        photo_path.parent.mkdir()
        write_photo(photo_path, (root / "red.jpg").read_bytes())
        laptop.add_volume(photo_path.parent)
        old_thumbnail = get_thumbnail(laptop, photo_path.name)
        stop_device(laptop)
        time.sleep(0.02)  # A ctime has the resolution of the kernel's tick.
        write_photo(photo_path, (root / "blue.jpg").read_bytes())
        if not IS_CONTROL:
            photo_path = photo_path.rename(photo_path.with_name("renamed.jpg"))
        laptop.start_process()
        laptop.rescan_volumes()
        if get_thumbnail(laptop, photo_path.name) == old_thumbnail:
            return "after a rescan, the thumbnail shows the old content"


run_case(find_violation)
