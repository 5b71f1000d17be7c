"""A phone whose storage is full keeps its tree while its member lacks a change of it, until a person continues.

Trigger: the phone has stored a tag that a restore of the NAS destroys, and its session token is older, as after a kill.
It starts with a quota of one byte. --control lets the NAS sync before the restore.
Cause: the page deleted a tree that it could not replace, with the only token that covered it.
"""

import shutil
import time

from household import wait_for_convergence, wait_until
from member_support import SESSION_ITEM, TICKET, read_json, start_members, wait_for_member, wait_for_restarted_nas
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case


def find_violation() -> str | None:
    with start_members(Phone) as (root, phone, nas, desktop, laptop):
        nas.kill_process()
        shutil.copytree(nas.home, root / "backup")
        nas.start_process()
        wait_for_convergence(nas, desktop, laptop)
        wait_for_restarted_nas(phone)
        old_token = phone.run_script(f"return {SESSION_ITEM}")
        if not IS_CONTROL:
            nas.call_api("POST", "sync/pause")
        nas.edit_entry(TICKET, add_tags=["lost"])
        require_condition(lambda: "lost" in read_json(phone, "stat", path=TICKET)["tags"], "the NAS's tag")
        if IS_CONTROL:
            wait_for_convergence(nas, desktop, laptop)
        nas.kill_process()
        phone.run_script(f"{SESSION_ITEM} = arguments[0]", old_token)
        phone.stop_browser()
        shutil.rmtree(nas.home)
        shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        wait_for_convergence(nas, desktop, laptop)
        desktop.edit_entry(TICKET, add_tags=["later"])

        phone.restart_with_quota(1)
        wait_for_member(phone, "nas", "desktop", "laptop")
        time.sleep(5)  # The page tries to sync every 3 s.
        if "lost" not in (tags := read_json(phone, "stat", path=TICKET)["tags"]):
            return f"the phone has gone back to the tags {tags} unasked"
        if not IS_CONTROL:
            phone.click_element("#banner button", "Continue without them")
        if not wait_until(lambda: "later" in read_json(phone, "stat", path=TICKET)["tags"]):
            return f"the phone lacks a tag after 60 s, and its banner is {phone.get_text('#banner')!r}"
        return None


run_phone_case(find_violation)
