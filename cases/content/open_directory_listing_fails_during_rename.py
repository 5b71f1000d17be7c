"""The listing of an open directory on the mount fails if a directory above it is renamed at that moment.

Promise (docs/mount.md#behaviour): an open or working directory stays on its directory through renames.
Trigger: a program lists an open directory repeatedly, while its parent is renamed on the disk.
Cause: TreeFileSystem.readDirectory finds the current path and then lists it. If the rename arrives in between,
DirectoryHandle.rewindListing throws not_found, which leaves the loop that would follow the rename, and becomes ESTALE.
--control renames another directory.
"""

import os
import threading

from client_support import mount_tree
from disk_support import IS_CONTROL, run_case, start_household, write_file

RENAME_COUNT = 100


def rename_repeatedly(device, volume, stop_event):
    prefix = "other" if IS_CONTROL else "trip"
    try:
        for index in range(RENAME_COUNT):
            if not stop_event.is_set():
                (volume / f"{prefix}-{index}").rename(volume / f"{prefix}-{index + 1}")
                device.rescan_volumes()
    finally:
        stop_event.set()


def find_violation():
    with start_household("nas") as (root, nas):
        for path in ("trip-0/beach/photo.jpg", "other-0/note.txt"):
            write_file(root / "photos" / path)
        nas.add_volume(root / "photos")
        with mount_tree(nas, root / "mount") as mount_point:
            descriptor = os.open(mount_point / "Devices/nas/photos/trip-0/beach", os.O_RDONLY)
            stop_event = threading.Event()
            renamer = threading.Thread(target=rename_repeatedly, args=(nas, root / "photos", stop_event))
            renamer.start()
            try:
                while not stop_event.is_set():
                    if (names := os.listdir(descriptor)) != ["photo.jpg"]:
                        return f"the open directory listed {names}"
            except OSError as error:
                return f"the listing of the open directory failed: {error}"
            finally:
                stop_event.set()
                renamer.join()
                os.close(descriptor)


run_case(find_violation)
