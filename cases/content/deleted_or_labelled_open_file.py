"""In the mount, a deleted open file gives ESTALE, and one that gets an extended attribute stays readable.

Cause: not_found was reported as EIO, and a ctime that only an attribute had changed counted as a write.
--control changes neither file.
Found by: the independent test of the mount.
"""

import errno
import os

from client_support import mount_tree
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence


def read_error_code(file):
    try:
        os.pread(file.fileno(), 1000, 1_500_000)
    except OSError as error:
        return errno.errorcode[error.errno]


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        volume = root / "share"
        for index, name in enumerate(["deleted", "labelled"]):
            write_file(volume / name, 2_000_000 + index)
        nas.add_volume(volume)
        wait_for_convergence(nas, laptop)
        with mount_tree(laptop, root / "mount") as mount:
            directory = mount / "Devices/nas/share"
            with open(directory / "deleted", "rb", 0) as deleted, open(directory / "labelled", "rb", 0) as labelled:
                if not IS_CONTROL:
                    (volume / "deleted").unlink()
                    os.setxattr(volume / "labelled", "user.xdg.tags", b"holiday")
                nas.rescan_volumes()
                wait_for_convergence(nas, laptop)
                if (error_code := read_error_code(deleted)) not in (None, "ESTALE"):
                    return f"a deleted open file gives {error_code}"
                if error_code := read_error_code(labelled):
                    return f"setxattr gives {error_code}"


run_case(find_violation)
