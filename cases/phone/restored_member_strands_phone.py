"""A phone that has stored changes which a restore destroys sends its own edits again, and syncs after one tap.

Trigger: the NAS stops syncing, writes a tag and applies the phone's note, and is restored from a backup. All members
are then connected. --control lets the NAS sync before the restore.
Cause: every member refused the phone's session for good. Later the page went back to the older tree unasked.
"""

import shutil
import time

from household import wait_for_convergence, wait_until
from member_support import NOTE_SCRIPT, PAGE_SCRIPT, TICKET, read_json, start_members, wait_for_restarted_nas
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case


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
        require_condition(lambda: nas.stat_path(TICKET)["attributes"].get("note") == "first", "the NAS's note")
        nas.edit_entry(TICKET, add_tags=["lost"])
        require_condition(lambda: "lost" in read_json(phone, "stat", path=TICKET)["tags"], "the NAS's tag")
        if IS_CONTROL:
            wait_for_convergence(nas, desktop, laptop)
        nas.kill_process()
        shutil.rmtree(nas.home)
        shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        wait_for_convergence(nas, desktop, laptop)
        desktop.edit_entry(TICKET, add_tags=["later"])
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "second")

        if not IS_CONTROL:
            phone.wait_for_text("#banner", "Some recent changes were lost")
            require_condition(lambda: laptop.stat_path(TICKET)["attributes"].get("note") == "second", "the edits")
            time.sleep(5)  # The page tries to sync every 3 s.
            if "lost" not in (tags := read_json(phone, "stat", path=TICKET)["tags"]):
                return f"the phone has gone back to the tags {tags} unasked"
            phone.click_element("#banner button", "Continue without them")
        if not wait_until(lambda: "later" in read_json(phone, "stat", path=TICKET)["tags"], 60):
            return f"the phone lacks a tag after 60 s, and its banner is {phone.get_text('#banner')!r}"
        phone.wait_for_delivery()
        wait_for_convergence(nas, desktop, laptop)
        entry = desktop.stat_path(TICKET)
        if (entry["attributes"].get("note"), entry["conflicts"]) != ("second", []):
            return f"the desktop has {entry['attributes']} and the conflicts {entry['conflicts']}"
        require_condition(lambda: not phone.get_text("#banner"), "the end of the banner")
        return None


run_phone_case(find_violation)
