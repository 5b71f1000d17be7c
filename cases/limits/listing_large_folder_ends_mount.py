"""The mount lists any folder of the tree, and stays mounted (MNT1, B10).

Trigger: one `ls` of a rule folder with 700,000 photos, on a device with 512 MB, where the mount's heap is 128 MB. The
mount's process ends with OutOfMemoryError, and the listing fails after about 570,000 entries. The reference
household's folder of all photos has 1.8 million. The control lists a folder with a tenth of the photos.

Cause (inferred from the code): DirectoryHandle.entries keeps every entry that the reader has passed, with its name, ID
and time as objects, until the directory is closed. Only NodeTable is bounded by the heap.
"""
# Expected failure: expected 700000 entries

import os

from client_support import mount_tree
from household import run_case, start_household
from limits_support import create_memory_directory, write_file
from scale_support import IS_CONTROL

FILE_COUNT = 700_000
FILES_PER_DIRECTORY = 500
GROUP_COUNT = 10


def find_violation():
    with create_memory_directory() as disk, start_household("nas") as (root, nas):
        for index in range(FILE_COUNT):
            directory = f"{disk}/media/{index * GROUP_COUNT // FILE_COUNT}/{index // FILES_PER_DIRECTORY}"
            if index % FILES_PER_DIRECTORY == 0:
                os.makedirs(directory)
            write_file(f"{directory}/IMG_20190612_{index:06}.jpg")
        nas.run_cli("volume", "add", disk / "media", "--name", "media")
        rule = "kind:photo under:/Devices/nas/media" + ("/0" if IS_CONTROL else "")
        nas.call_api("PUT", "folders", {"rule": rule}, path="/Photos")
        expected_count = FILE_COUNT // GROUP_COUNT if IS_CONTROL else FILE_COUNT
        nas.environment["HOMETREE_JAVA_OPTS"] = "-XX:MaxRAM=512m"
        (root / "mount").mkdir()
        with mount_tree(nas, root / "mount") as mount_point:
            listed_count = 0
            try:
                with os.scandir(mount_point / "Photos") as entries:
                    for _ in entries:
                        listed_count += 1
                os.listdir(mount_point / "Devices")
            except OSError as error:
                last_line = nas.log_path.with_suffix(".mount.log").read_text().strip().rpartition("\n")[2]
                return f"expected {expected_count} entries, got {listed_count} and {error.strerror!r}: {last_line}"
        return None if listed_count == expected_count else f"expected {expected_count} entries, got {listed_count}"


run_case(find_violation)
