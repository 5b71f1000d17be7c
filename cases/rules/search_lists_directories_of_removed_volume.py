"""VOL10: a removed volume is not listed, counted or matched.

Trigger: the files of a volume are moved away or deleted, its directories stay, and the volume is removed. A search for
the name of such a directory still returns it, on every device, with a path below /Devices/Lost and found that does
not exist.

Cause (confirmed by the control): FilterCompiler.createFilter omits the filter for shown volumes if
ContainerResolver.showsAllFiles is true. That method compares only the numbers of files, but a search also matches
directories. --control leaves one file on the volume.
"""
# Expected failure: expected ['/Devices/laptop/new/Divorce', '/Devices/laptop/new/Divorce/letter.txt']

import sys

from household import run_case, start_household

IS_CONTROL = "--control" in sys.argv


def search_paths(device, rule):
    return sorted(entry["path"] for entry in device.call_api("GET", "search", rule=rule)["entries"])


def find_violation():
    with start_household("laptop") as (root, laptop):
        for volume_name in "old", "new":
            (root / volume_name / "Divorce").mkdir(parents=True)
        (root / "old/Divorce/letter.txt").write_text("letter")
        if IS_CONTROL:
            (root / "old/readme.txt").write_text("read me")
        laptop.add_volume(root / "old")
        laptop.add_volume(root / "new")
        (root / "old/Divorce/letter.txt").rename(root / "new/Divorce/letter.txt")
        laptop.rescan_volumes()
        laptop.call_api("DELETE", "volumes", volume="old")
        expected = ["/Devices/laptop/new/Divorce", "/Devices/laptop/new/Divorce/letter.txt"]
        actual = search_paths(laptop, "divorce")
        if actual != expected:
            return f"search for divorce after the removal of the volume old: expected {expected}, got {actual}"


run_case(find_violation)
