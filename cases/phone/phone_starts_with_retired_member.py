"""A phone whose paired device knows of a retirement does not use the retired member (SEC3; phones.md).

Trigger: the desktop answers the phone's last sync, and is retired while the page is closed. It is cut off from the
NAS, so it keeps running, and has a change that no member will accept. At the next visit the NAS is reachable, yet the
phone stores the desktop's tree, sends it a new note, and never returns. --control lets the NAS answer the last sync.
Cause: web/offline/sync-member.js starts with the remembered member before the paired device is asked. The session then
covers the desktop's change, so the NAS refuses `lan/members`, the only answer that would name the retirement.
"""

# Needs idle cores: the phone asks other members once the NAS has been silent for 0.8 s.

import time

from household import Device, wait_for_convergence, wait_until
from member_support import NOTE_SCRIPT, PAGE_SCRIPT, TICKET, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case

NOTE = "written after the retirement"


def has_note(device: Device) -> bool:
    return device.stat_path(TICKET)["attributes"].get("note") == NOTE


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, desktop, laptop):
        laptop.kill_process()
        if not IS_CONTROL:
            phone.proxy.set_connected(False)
            wait_for_member(phone, "desktop")
        start_time = time.time()
        desktop.edit_entry(TICKET, set={"note": "first"})
        wait_for_convergence(nas, desktop)
        phone.wait_for_sync(start_time)
        phone.stop_browser()
        phone.proxy.set_connected(True)

        desktop.call_api("POST", "sync/pause")
        nas.run_cli("device", "retire", "desktop")
        desktop.call_api("PUT", "folders", {}, path="/Retired")
        nas.call_api("PUT", "folders", {}, path="/Household")

        phone.start_browser()
        phone.load_page("#/files?path=/")
        require_condition(lambda: {"Retired", "Household"} & set(phone.get_texts(".entry")), "a new folder")
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, NOTE)
        phone.wait_for_delivery()
        wait_until(lambda: has_note(nas), 60 if IS_CONTROL else 15)
        recipients = [device.name for device in (nas, desktop) if has_note(device)]
        if recipients == ["nas"]:
            return None
        names = phone.get_texts(".entry")
        return f"the phone uses the retired desktop: its note is on {recipients}, and it lists {names}"


run_phone_case(find_violation)
