"""IDN4: after a detachment each value is on its chosen side, and no scanner connects the two files again.

Two files on a laptop share the annotations of their deleted original. While the laptop is offline, it moves one of them
to another volume, and a desktop detaches that file and keeps the note only on it. After the sync the moved file has no
note, and it still shares every edit with the other file. With --control the laptop syncs before the move.

Cause: Matches.drainEdges writes one edge per component and candidate, from the source with the least ID. That is the
deleted original, and not the file that moved, so the detachment rejects no edge of the new ID. Edges.canConnect then
refuses to connect the detached ID to it.
"""

import shutil

from core_support import IS_CONTROL, create_volume, pause_sync
from household import run_case, start_household, wait_for_convergence, wait_until

DETACHED_PATH, OTHER_PATH = "/Devices/laptop/work/report.txt", "/Devices/laptop/backup/report.txt"
MOVED_PATH = "/Devices/laptop/archive/report.txt"


def find_violation():
    with start_household("desktop", "laptop") as (root, desktop, laptop):

        def read_note(path):
            return laptop.stat_path(path)["attributes"].get("note")

        create_volume(laptop, root / "inbox", ["report.txt"])
        laptop.edit_entry("/Devices/laptop/inbox/report.txt", set={"note": "signed"})
        for name in ("work", "backup"):
            (root / name).mkdir()
            shutil.copy2(root / "inbox" / "report.txt", root / name)
            laptop.add_volume(root / name)
        laptop.add_volume(root / "archive")
        (root / "inbox" / "report.txt").unlink()
        laptop.rescan_volumes()
        if not wait_until(lambda: read_note(DETACHED_PATH) and read_note(OTHER_PATH)):
            raise RuntimeError("the two copies did not get the note of the deleted original")
        wait_for_convergence(desktop, laptop)

        with pause_sync(laptop, desktop):
            desktop.run_cli("detach", DETACHED_PATH, "--keep", "note=entry")
            if IS_CONTROL:
                laptop.call_api("POST", "sync/resume")
                wait_for_convergence(desktop, laptop)
            shutil.copy2(root / "work" / "report.txt", root / "archive")
            (root / "work" / "report.txt").unlink()
            laptop.rescan_volumes()
            if not wait_until(lambda: read_note(MOVED_PATH)):
                raise RuntimeError("the note did not follow the move")

        laptop.edit_entry(OTHER_PATH, add_tags=["obsolete"])
        if not wait_until(lambda: read_note(MOVED_PATH) and not laptop.stat_path(MOVED_PATH)["tags"], 15):
            return (
                f"the detachment was undone: the moved file has the note {read_note(MOVED_PATH)!r} instead of "
                f"'signed', and the tags {laptop.stat_path(MOVED_PATH)['tags']} of the other file"
            )


run_case(find_violation)
