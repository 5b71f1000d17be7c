"""`volume add` of an old backup of a portable drive, which fails with `old_copy`, leaves the drive's volume as it was.

Cause: AttachedVolumes.addVolume calls VolumeRegistrar.adoptVolume, which replicates the new name and replaces the
attachment's path, before VolumeGuard.checkMarker has compared the positions. --control: the backup has no .hometree
directory.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: and the rule volume:Travel lists

import shutil

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        write_file(root / "usb/a.jpg")
        desktop.run_cli("volume", "add", root / "usb", "--name", "Travel", "--portable")
        desktop.call_api("PUT", "folders", {"rule": "volume:Travel"}, path="/On the drive")
        shutil.copytree(
            root / "usb", root / "backup", ignore=shutil.ignore_patterns(".hometree" if IS_CONTROL else "*.tmp")
        )
        write_file(root / "usb/b.jpg")
        desktop.rescan_volumes()
        (root / "usb").rename(root / "detached")
        desktop.rescan_volumes()

        exit_status = desktop.run_cli("volume", "add", root / "backup", "--name", "OldBackup", check=False).returncode
        if not desktop.find_entry("/Devices/Travel"):
            return (
                f"volume add exited {exit_status}, but /Devices lists {desktop.list_names('/Devices')} "
                f"and the rule volume:Travel lists {desktop.list_names('/On the drive')}"
            )


run_case(find_violation)
