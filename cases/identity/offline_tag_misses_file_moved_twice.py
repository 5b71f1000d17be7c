"""A3 and IDN2: the edit of a device that was away appears on the existing entry, in any order of arrival.

A laptop that is offline gives a file its first tag. Meanwhile the NAS's file moves to a second volume, is saved once,
and moves to a third. Each step is scanned. After the sync the file has no tag, which stays listed as missing.
With --control the tag reaches the NAS before the first move.

Cause: only annotated entries are sources of a match, and only live ones are candidates. The ID on the second volume
was neither when the tag arrived, so nothing connects the first ID to the last, whose content differs. A rename in place
of the save has the same result.
"""
# Expected failure: the file has no tag after two moves

import shutil

from core_support import IS_CONTROL, create_volume, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):

        def wait_for_tag(volume_name):
            path = f"/Devices/nas/{volume_name}/report.txt"
            return wait_until(lambda: nas.stat_path(path)["tags"], 60 if IS_CONTROL else 15)

        def move_file(source_name, target_name):
            shutil.copy2(root / source_name / "report.txt", root / target_name)
            (root / source_name / "report.txt").unlink()
            nas.rescan_volumes()

        create_volume(nas, root / "inbox", ["report.txt"])
        nas.add_volume(root / "work")
        nas.add_volume(root / "archive")
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            laptop.edit_entry("/Devices/nas/inbox/report.txt", add_tags=["tax"])
            if IS_CONTROL:
                laptop.call_api("POST", "sync/resume")
                wait_for_convergence(nas, laptop)
            move_file("inbox", "work")
            if IS_CONTROL:
                wait_for_tag("work")
            (root / "work" / "report.txt").write_text("the final report")
            nas.rescan_volumes()
            move_file("work", "archive")

        if not wait_for_tag("archive"):
            paths = [entry["last_path"] for entry in nas.call_api("GET", "missing")["entries"]]
            return f"the file has no tag after two moves; missing lists {paths}"


run_case(find_violation)
