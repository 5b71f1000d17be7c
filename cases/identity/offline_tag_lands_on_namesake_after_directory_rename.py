"""A3: an annotation never lands on an unrelated file.

A laptop that is offline gives current/minutes.txt its first tag. Meanwhile the NAS renames the directory to 2026,
starts a new current/minutes.txt, and deletes 2026/minutes.txt. Each step is scanned. After the sync the tag is on the
new file instead of being listed as missing. With --control the tag reaches the NAS before the rename.

Cause: a file without annotations leaves a bare tombstone without a parent, so Source takes the directories of its last
path from the laptop's anchor. PathMatcher finds the new directory there, and takes its file for a save.
"""

from core_support import IS_CONTROL, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until

PATH = "/Devices/nas/docs/current/minutes.txt"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        directory = root / "docs" / "current"
        directory.mkdir(parents=True)
        (directory / "minutes.txt").write_text("last year's minutes")
        (directory / "members.txt").write_text("the members")
        nas.add_volume(root / "docs")
        wait_for_convergence(nas, laptop)

        with pause_sync(laptop, nas):
            laptop.edit_entry(PATH, add_tags=["approved"])
            if IS_CONTROL:
                laptop.call_api("POST", "sync/resume")
                wait_for_convergence(nas, laptop)
            archive = directory.rename(root / "docs" / "2026")
            nas.rescan_volumes()
            directory.mkdir()
            (directory / "minutes.txt").write_text("a draft")
            nas.rescan_volumes()
            (archive / "minutes.txt").unlink()
            nas.rescan_volumes()

        if wait_until(lambda: nas.stat_path(PATH)["tags"], 10):
            return f"the tag is on the unrelated {PATH}, and not listed as missing"
        if not nas.call_api("GET", "missing")["entries"]:
            return "the tag of the deleted file is not listed as missing"


run_case(find_violation)
