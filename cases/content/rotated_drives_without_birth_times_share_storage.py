"""Equal directories on two drives that are never attached at once are two copies, also without birth times.

Cause: two new drives that get the same `cp -a` have equal inode numbers, as one drive that is added twice does.
--control has birth times.
Found by: the developer of the volume guard, by reading the code.
"""

import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file

FILE_COUNT = 20
INODE_SIZE = "256" if IS_CONTROL else "128"


def find_violation():
    with start_household("laptop") as (root, laptop):
        for index in range(FILE_COUNT):
            write_file(root / "Photos" / f"{index}.raw", 10_000 + index)
        laptop.add_volume(root / "Photos")
        for name in ("first", "second"):
            image = root / f"{name}.img"
            subprocess.run(["mkfs.ext4", "-q", "-I", INODE_SIZE, image, "64M"], check=True, capture_output=True)
            with mount_file_system(root / name, "-o", "loop", image) as drive:
                subprocess.run(["cp", "-a", root / "Photos", drive], check=True)
                laptop.call_api("POST", "volumes", {"path": str(drive / "Photos"), "name": name})
                laptop.wait_for_comparison()
                laptop.stop_process()
            laptop.start_process()
        if (file_count := laptop.call_api("GET", "du")["file_count"]) != 3 * FILE_COUNT:
            return f"du counts {file_count} of {3 * FILE_COUNT} files"


enter_mount_namespace()
run_case(find_violation)
