"""A3 and IDN4: an annotation never lands on another file, and after a detachment it is on the side on which it was
written.

Two files share their annotations. A laptop that is offline replaces the note of one, while a desktop detaches that
file. After the sync the file has no note, and the other file shows the laptop's. With --control the laptop syncs
before the detachment.

Cause: AnnotationWriter stores an edit in the record of the component's winner, and names the edited member only in
`origin:note`. Only Detachment reads that, so nothing moves an edit that arrives after the edge was rejected.
"""

import shutil

from core_support import IS_CONTROL, create_volume
from household import run_case, start_household, wait_for_convergence, wait_until

EDITED_PATH, OTHER_PATH = "/Devices/desktop/work/report.txt", "/Devices/desktop/archive/report.txt"


def read_note(device, path):
    return device.stat_path(path)["attributes"].get("note")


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
        if not wait_until(lambda: read_note(desktop, EDITED_PATH) and read_note(desktop, OTHER_PATH)):
            raise RuntimeError("the two copies did not get the note of the deleted original")
        wait_for_convergence(desktop, laptop)

        if not IS_CONTROL:
            laptop.call_api("POST", "sync/pause")
        laptop.edit_entry(EDITED_PATH, set={"note": "signed"})
        if IS_CONTROL:
            wait_for_convergence(desktop, laptop)
        desktop.run_cli("detach", EDITED_PATH)
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(desktop, laptop)

        def read_notes():
            return [(read_note(device, EDITED_PATH), read_note(device, OTHER_PATH)) for device in (desktop, laptop)]

        if not wait_until(lambda: all(edited == "signed" != other for edited, other in read_notes()), 15):
            edited, other = read_notes()[0]
            return (
                f"the note that the laptop saved on {EDITED_PATH} is misplaced: that file has {edited!r}, "
                f"and {OTHER_PATH} has {other!r}"
            )


run_case(find_violation)
