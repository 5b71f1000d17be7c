"""A slow iteration over a directory of the mount does not make stat(2) go back to its snapshot.

`--control` finishes the iteration before the changes.
"""

import os
import time

from client_support import IS_CONTROL, mount_tree, require
from household import run_case, start_household, wait_for_convergence

FILE_COUNT = 400


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        volume = root / "media"
        volume.mkdir()
        for index in range(FILE_COUNT):
            (volume / f"{index:04}.txt").write_text("old")
        nas.add_volume(volume)
        wait_for_convergence(nas, laptop)
        changed_name, deleted_name = f"{FILE_COUNT - 1:04}.txt", f"{FILE_COUNT - 2:04}.txt"
        with mount_tree(laptop, root / "mount") as mount_point:
            directory = mount_point / "Devices/nas/media"

            def read_state():
                return {
                    "size": os.stat(directory / changed_name).st_size,
                    "deleted_file_exists": (directory / deleted_name).exists(),
                }

            with os.scandir(directory) as iterator:
                next(iterator)
                if IS_CONTROL:
                    list(iterator)
                (volume / changed_name).write_text("new content")
                (volume / deleted_name).unlink()
                nas.rescan_volumes()
                wait_for_convergence(nas, laptop)
                time.sleep(3)
                earlier_state = read_state()
                require(
                    earlier_state == {"size": 11, "deleted_file_exists": False},
                    f"the mount shows {earlier_state} after the changes",
                )
                list(iterator)
                later_state = read_state()
        if later_state != earlier_state:
            return f"3 s after the changes, stat returned {earlier_state} and then {later_state}"


run_case(find_violation)
