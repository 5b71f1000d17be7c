"""A read returns exactly the bytes of the revision that it names, or an error (brief; P2).

Trigger: one sector of a confirmed copy on a laptop's old drive is damaged silently. The original is intact, and its
owner is connected. `get` of the original then reads the local copy.
Cause (confirmed by reading): CopyFallback.adoptCopy trusts the copy's ctime and does not check the recorded SHA-256,
and CopyReader gives the damaged chunks valid checksums of the original's content version.
--control leaves the drive intact.
"""
# Expected failure: expected the bytes of the intact original

import mmap

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import create_image, mount_image, run_shell, try_unmount, wait_for_comparisons

TREE_PATH = "/Devices/nas/photos/wedding.jpg"
SECTOR_BYTES = 512
ATTEMPT_COUNT = 3


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "photos/wedding.jpg", 100_000)
        original = (root / "photos/wedding.jpg").read_bytes()
        nas.add_volume(root / "photos")
        image_path = create_image(root / "drive.img", "64M", "mkfs.ext4")
        with mount_image(image_path, root / "drive") as drive:
            run_shell("cp -p photos/wedding.jpg drive", root)
            laptop.add_volume(drive)
            wait_for_comparisons(nas, laptop)
            require(laptop.call_api("GET", "whereis", path=TREE_PATH)["match"] == "confirmed", "no confirmed copy")
            require(try_unmount(drive, 10), "the drive stayed busy")
        if not IS_CONTROL:
            with open(image_path, "r+b") as image, mmap.mmap(image.fileno(), 0) as blocks:
                blocks.seek(blocks.find(original[:SECTOR_BYTES]))
                blocks.write(bytes(SECTOR_BYTES))
        with mount_image(image_path, root / "drive"):
            wait_for_comparisons(nas, laptop)
            # The read that detects the damage may fail. A later one must use the connected owner.
            for attempt in range(1 if IS_CONTROL else ATTEMPT_COUNT):
                output_path = root / f"download-{attempt}"
                if (result := laptop.run_cli("get", TREE_PATH, output_path, check=False)).returncode == 0:
                    break
            laptop.stop_process()
        if result.returncode:
            return f"expected get to succeed while the original's owner is connected; got {result.stderr.strip()}"
        if output_path.read_bytes() != original:
            return "expected the bytes of the intact original; get exited with 0 and wrote those of the damaged copy"


enter_mount_namespace()
run_case(find_violation)
