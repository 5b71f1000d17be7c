"""An unreadable directory of a mergerfs pool deletes nothing, also if the device cannot access the pool's branches.

Cause: mergerfs shows the damaged directory as empty, and MissingEntries.isAbsent can see the error only on a branch.
The directory is on an intact branch too, which supplies its entry "." and may supply its mtime.
--control leaves the branch accessible.
Found by: the developer of the volume guard, by reading the code.
"""

import contextlib
import shutil
import subprocess

from disk_support import IS_CONTROL, enter_mount_namespace, mount_file_system, run_case, start_household, write_file
from pool_support import mount_pool, start_in_container


@contextlib.contextmanager
def mount_share(root, image):
    (root / "disks/2/photos/2019").mkdir(parents=True, exist_ok=True)
    with mount_file_system(root / "disks/1", "-o", "loop", image) as disk:
        with mount_pool(root / "pool", disk, root / "disks/2") as pool:
            yield pool / "photos"


def find_violation():
    with start_household("nas") as (root, nas):
        image, damaged_image = root / "disk.img", root / "damaged.img"
        subprocess.run(["mkfs.ext4", "-q", "-O", "metadata_csum", image, "64M"], check=True, capture_output=True)
        with mount_share(root, image) as share:
            for index in range(5):
                write_file(root / "disks/1/photos/2019" / f"photo-{index}.raw")
            nas.add_volume(share)
            nas.stop_process()
            subprocess.run(["sync", "--file-system", root / "disks/1"], check=True)
            shutil.copyfile(image, damaged_image)
        # Replays the journal, which would otherwise repair the block.
        subprocess.run(["e2fsck", "-fy", damaged_image], capture_output=True)
        subprocess.run(
            ["debugfs", "-w", "-R", "zap_block -f /photos/2019 0", damaged_image], check=True, capture_output=True
        )
        with mount_share(root, damaged_image):
            if IS_CONTROL:
                nas.start_process()
            else:
                start_in_container(nas, root, root / "disks")
            nas.rescan_volumes()
            if (file_count := len(nas.list_names("/Devices/nas/photos/2019"))) != 5:
                return f"{5 - file_count} of the unreadable directory's 5 files were deleted"


enter_mount_namespace()
run_case(find_violation)
