"""IDs survive new inode numbers and adoption. docs/operations.md: "Join, add the same volumes, and
retire NAME-old".

The NAS's share is mounted read-only, as docs/nas.md allows, so it has no marker. The NAS is rebuilt, its files are
copied to the new disk, and the recipe is followed. Every file gets a new ID and is listed twice from then on, once
under nas-old. Cause: VolumeRegistrar.isSameUnmarkedDisk requires that the volume's host has this device's name, but
InvitationService.renameMembersWithSameName has just renamed that host to NAME-old. Bind-mounts in a private mount
namespace. --control retires the old NAS before the join, so that it is not renamed.

Found by: the independent test of the operator's tools, on bf24f69.
"""

# Expected failure: and the tree has the volumes

import os
import shutil
import subprocess
import sys

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case

FILE_COUNT = 4


def find_violation():
    if "--in-namespace" not in sys.argv:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--mount",
                *(["--map-root-user"] if os.geteuid() else []),
                sys.executable,
                *sys.argv,
                "--in-namespace",
            ],
        )
    with Household() as household:
        old_disk = household.create_files("old-disk", FILE_COUNT)
        new_disk = shutil.copytree(old_disk, household.root / "new-disk")
        for disk in old_disk, new_disk:
            subprocess.run(["mount", "--bind", "-o", "ro", disk, disk], check=True)
            household.callback(subprocess.run, ["umount", disk])
        laptop, old_nas = household.add_devices("laptop", "nas")
        old_nas.run_cli("volume", "add", old_disk, "--name", "photos")
        wait_for_convergence(laptop, old_nas)
        path = "/Devices/nas/photos/file-0.txt"
        old_id = laptop.stat_path(path)["id"]
        old_nas.kill_process()
        wait_until(lambda: not laptop.get_status()["peers"][0]["connected"])

        if IS_CONTROL:
            laptop.run_cli("device", "retire", "nas")
        new_nas = household.add_device("new-nas", laptop, "nas")
        new_nas.run_cli("volume", "add", new_disk, "--name", "photos")
        if not IS_CONTROL:
            new_nas.run_cli("device", "retire", "nas-old")
        wait_for_convergence(laptop, new_nas)

        new_id = laptop.stat_path(path)["id"]
        volumes = sorted(
            f"{volume['device']}/{volume['name']}" for volume in laptop.call_api("GET", "volumes")["volumes"]
        )
        if new_id != old_id or len(volumes) != 1:
            return f"the ID of {path} changed from {old_id} to {new_id}, and the tree has the volumes {volumes}"


run_case(find_violation)
