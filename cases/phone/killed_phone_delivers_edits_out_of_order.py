"""A member that is behind takes a phone's edits in their order (docs/phones.md, "Any member"; P3).

Trigger: the phone's first note reaches the NAS and the laptop, but not the desktop. The browser is killed just after
it has released that edit. With the other two off, the desktop takes the second note, and shows it without the first.
--control closes the browser normally.
Cause (inferred): `releaseEdits` in web/offline/outbox.js deletes the edit durably from IndexedDB, but
`recordReleasedEdits` writes its receipt only to `localStorage`, which Chromium writes to its disk seconds later.
"""
# Expected failure: expected both or neither

import contextlib

from household import wait_for_convergence, wait_until
from member_support import NOTE_SCRIPT, PAGE_SCRIPT, TICKET, VOLUME, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case
from phones_support import describe_entry

PAGE = f"{VOLUME}/page.html"


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, desktop, laptop):
        def read_notes() -> list[str | None]:
            return [describe_entry(desktop, path)["note"] for path in (TICKET, PAGE)]

        phone.restart_browser()
        wait_for_member(phone, "nas")
        desktop.call_api("POST", "sync/pause")
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "first")
        require_condition(lambda: not phone.read_store("outbox"), "the release of the first edit")
        if not IS_CONTROL:
            phone.kill_browser()
        with contextlib.suppress(RuntimeError):
            phone.stop_browser()
        phone.session_id = None
        nas.kill_process()
        laptop.kill_process()
        phone.restart_browser()
        wait_for_member(phone, "desktop")
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, PAGE, "second")
        if wait_until(lambda: read_notes() == [None, "second"], 15):
            return "the desktop shows the phone's second note without its first; expected both or neither"
        laptop.start_process()
        desktop.call_api("POST", "sync/resume")
        wait_for_convergence(desktop, laptop)
        if not wait_until(lambda: read_notes() == ["first", "second"]):
            return f"after it has synced, the desktop has the notes {read_notes()}; expected ['first', 'second']"
        return None


run_phone_case(find_violation)
