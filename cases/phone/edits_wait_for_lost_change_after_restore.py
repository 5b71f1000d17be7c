"""A member that is behind takes a phone's edit that refers to nothing that it lacks (docs/phones.md; PHO4, PHO5).

Trigger: a restore of the NAS destroys one delivered edit. The phone sends it again and continues, and all agree. Later
the NAS takes another edit while it cannot sync, and is switched off. No other member accepts that edit, or any later
one. --control lets the first edit sync before the restore.
Cause (inferred): `recordReleasedEdits` in web/offline/edit-receipts.js stores every receipt of a released edit as a
predecessor, also that of the destroyed application. Each later delivery names it in `required_changes`, which
`Delivery.canApplyTo` can never find. `acceptOlderTree` does not remove it.
"""
# Expected failure: 40 s after the NAS was switched off, the desktop has the note None

import shutil

from household import Device, wait_for_convergence, wait_until
from member_support import NOTE_SCRIPT, PAGE_SCRIPT, TICKET, VOLUME, start_members, wait_for_restarted_nas
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case

PAGE = f"{VOLUME}/page.html"
CONTINUE_SCRIPT = """
[...document.querySelectorAll("#banner button")].find((b) => b.textContent === "Continue without them")?.click();
"""


def read_note(device: Device, path: str) -> str | None:
    return device.stat_path(path)["attributes"].get("note")


def find_violation() -> str | None:
    with start_members(Phone) as (root, phone, nas, desktop, laptop):
        nas.kill_process()
        shutil.copytree(nas.home, root / "backup")
        nas.start_process()
        wait_for_convergence(nas, desktop, laptop)
        wait_for_restarted_nas(phone)
        if not IS_CONTROL:
            nas.call_api("POST", "sync/pause")
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "first")
        phone.wait_for_delivery()
        if IS_CONTROL:
            wait_for_convergence(nas, desktop, laptop)
        nas.kill_process()
        shutil.rmtree(nas.home)
        shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        require_condition(lambda: phone.run_script(CONTINUE_SCRIPT) or not phone.read_store("outbox"), "the release")
        wait_for_convergence(nas, desktop, laptop)
        require_condition(lambda: read_note(nas, TICKET) == "first", "the first note")
        wait_for_restarted_nas(phone)

        nas.call_api("POST", "sync/pause")
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, PAGE, "second")
        require_condition(lambda: read_note(nas, PAGE) == "second", "the second note on the NAS")
        phone.wait_for_delivery()
        nas.kill_process()
        if not wait_until(lambda: read_note(desktop, PAGE) == "second", 40):
            return (f"40 s after the NAS was switched off, the desktop has the note {read_note(desktop, PAGE)!r};"
                    " expected 'second', which refers to no change that it lacks")
        return None


run_phone_case(find_violation)
