"""A concurrent detachment drops the note that was saved on the detached file, if the other file was edited next.

Promise (docs/identity.md, IDN4): an edit that the detachment had not seen moves to the entry on which it was made, and
a side gets back its own last value if an edit on the other side replaced it.

Trigger: two files share their annotations. An offline laptop saves a note on each, while a desktop detaches the first.
With `--control` the laptop syncs before the detachment.

Cause (read in the code): MisplacedEdits examines only leaves, whereas Detachment.findOverwrittenValue reads
the history.
"""
# Expected failure: expected the notes ['signed', 'obsolete']

import shutil

from core_support import IS_CONTROL, create_volume
from household import run_case, start_household, wait_for_convergence, wait_until

PATHS = ["/Devices/desktop/work/report.txt", "/Devices/desktop/archive/report.txt"]
EXPECTED_NOTES = ["signed", "obsolete"]


def read_notes(device):
    return [device.stat_path(path)["attributes"].get("note") for path in PATHS]


def find_violation():
    with start_household("desktop", "laptop") as (root, desktop, laptop):
        create_volume(desktop, root / "inbox", ["report.txt"])
        desktop.edit_entry("/Devices/desktop/inbox/report.txt", set={"note": "first draft"})
        for name in ("work", "archive"):
            (root / name).mkdir()
            shutil.copy2(root / "inbox" / "report.txt", root / name)
            desktop.add_volume(root / name)
        (root / "inbox" / "report.txt").unlink()
        desktop.rescan_volumes()
        if not wait_until(lambda: all(read_notes(desktop))):
            raise RuntimeError("the two copies did not get the note of the deleted original")
        wait_for_convergence(desktop, laptop)

        if not IS_CONTROL:
            laptop.call_api("POST", "sync/pause")
        for path, note in zip(PATHS, EXPECTED_NOTES, strict=True):
            laptop.edit_entry(path, set={"note": note})
        if IS_CONTROL:
            wait_for_convergence(desktop, laptop)
        desktop.run_cli("detach", PATHS[0])
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(desktop, laptop)
        if not wait_until(lambda: read_notes(desktop) == EXPECTED_NOTES, 15):
            return f"expected the notes {EXPECTED_NOTES}, got {read_notes(desktop)}"


run_case(find_violation)
