"""A file is said to have a copy only if separate storage holds compared content (A4).

Trigger: the backup of a file has a hard link outside the volume, as `cp -al` makes, and is overwritten through it.
Cause (inferred): inotify reports the write only to the directory of the name that was used, and `whereis` answers from
the records without asking the connected owner to check the ctime.
--control writes through the name in the volume.
"""
# Expected failure: expected no copy

import json
import time

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell, wait_for_comparisons

ORIGINAL_PATH = "/Devices/laptop/documents/thesis.odt"


def list_confirmed_paths(device):
    report = json.loads(device.run_cli("whereis", ORIGINAL_PATH, "--json", check=False).stdout)
    return [entry["path"] for entry in report["entries"]] if report["match"] == "confirmed" else []


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "documents/thesis.odt", 50_000)
        run_shell("cp -a documents backup; cp -al backup work", root)
        laptop.add_volume(root / "documents")
        nas.add_volume(root / "backup")
        wait_for_comparisons(nas, laptop)
        require("/Devices/nas/backup/thesis.odt" in list_confirmed_paths(laptop), "the backup was not confirmed")
        write_file(root / ("backup" if IS_CONTROL else "work") / "thesis.odt", 100)
        time.sleep(10)
        if "/Devices/nas/backup/thesis.odt" in list_confirmed_paths(laptop):
            return "expected no copy; whereis confirms one of 50000 bytes that has had 100 other bytes for 10 s"


run_case(find_violation)
