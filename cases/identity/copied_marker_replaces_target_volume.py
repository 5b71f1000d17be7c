"""Copying one drive's files onto another indexed drive (`cp -a Travel/. Backup/`) does not change which volume that
is.

Cause: the copy includes .hometree/volume. VolumeGuard.checkMarker accepts a marker of its volume although the root
identity in it is not that of the disk and the household records that root for another volume. Both scanners then
index the backup drive, and advanceMarker makes the real drive an `old_copy`. The two scanners race, so the case
makes up to ATTEMPT_COUNT attempts. --control: the copy omits .hometree.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: the unchanged Travel drive is attached but is

import shutil

from disk_support import IS_CONTROL, run_case, start_household, write_file

ATTEMPT_COUNT = 12


def run_attempt():
    with start_household("desktop") as (root, desktop):

        def scan_drive(name, is_new=False):
            mount_point = (root / name).rename(root / "usb")
            if is_new:
                desktop.call_api("POST", "volumes", {"path": str(mount_point), "name": name, "portable": True})
            desktop.rescan_volumes()
            state = desktop.call_api("GET", "volumes", volume=name)["volumes"][0]["state"]
            read_status, _ = desktop.send_request("GET", "content", path="/Devices/Travel/beach.jpg")
            mount_point.rename(root / name)
            desktop.rescan_volumes()
            return state, read_status

        write_file(root / "Travel/beach.jpg")
        write_file(root / "Backup/tax.pdf")
        scan_drive("Travel", is_new=True)
        scan_drive("Backup", is_new=True)
        shutil.copytree(
            root / "Travel",
            root / "Backup",
            dirs_exist_ok=True,
            ignore=shutil.ignore_patterns(".hometree") if IS_CONTROL else None,
        )
        scan_drive("Backup")

        state, read_status = scan_drive("Travel")
        names = desktop.list_names("/Devices/Travel")
        if state == "old_copy" or names != ["beach.jpg"]:
            return (
                f"the unchanged Travel drive is attached but is {state}, "
                f"lists {names}, and a read returns {read_status}"
            )


def find_violation():
    return next(filter(None, (run_attempt() for _ in range(ATTEMPT_COUNT))), None)


run_case(find_violation)
