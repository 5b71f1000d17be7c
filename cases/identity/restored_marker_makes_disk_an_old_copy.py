"""Restoring a file from a backup of the whole volume, as `rsync -a` does, leaves the volume available.

Cause: the backup's older .hometree/volume replaces the current one, and VolumeGuard.checkMarker cannot tell that from a
disk that was rolled back to a snapshot.
--control omits .hometree from the backup.
Found by: the independent test of disks and annotations, on bf24f69.
"""

import shutil

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("nas") as (root, nas):
        write_file(root / "photos/first.raw")
        nas.add_volume(root / "photos")
        ignore = shutil.ignore_patterns(".hometree" if IS_CONTROL else "volume.new")
        shutil.copytree(root / "photos", root / "backup", ignore=ignore)
        write_file(root / "photos/second.raw")
        (root / "photos/first.raw").unlink()
        nas.rescan_volumes()
        nas.stop_process()
        shutil.copytree(root / "backup", root / "photos", dirs_exist_ok=True)
        nas.start_process()
        nas.rescan_volumes()
        if nas.call_api("GET", "status")["volumes"][0]["state"] == "old_copy":
            return "the current disk is old_copy, although it has every recorded file"


run_case(find_violation)
