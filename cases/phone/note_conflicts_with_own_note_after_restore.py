"""A phone's note replaces its earlier one without a conflict, although a restore has destroyed that one's revision.

Trigger: the stored tree has a note that only the NAS had before its restore, and the session token is older than that
tree, as after a kill of the browser. The phone sends the note again, and corrects it before its next sync.
--control lets the NAS sync before the restore.
Cause: a member that covered only the session let the page release the first edit. The correction then named only the
destroyed revision, and not the one that the second delivery had written.
"""

import shutil
import time

from household import wait_for_convergence
from member_support import (
    NOTE_SCRIPT,
    PAGE_SCRIPT,
    SESSION_ITEM,
    TICKET,
    read_json,
    start_members,
    wait_for_restarted_nas,
)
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
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "first")
        require_condition(
            lambda: "/" not in read_json(phone, "stat", path=TICKET)["attribute_revisions"]["note"],
            "a stored tree that includes the note",
        )
        phone.send_devtools_command("Network.enable")
        phone.send_devtools_command("Network.setBlockedURLs", urls=["*/v1/offline/delta"])
        if IS_CONTROL:
            wait_for_convergence(nas, desktop, laptop)
        nas.kill_process()
        phone.run_script(f"{SESSION_ITEM} = arguments[0]", old_token)
        shutil.rmtree(nas.home)
        shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        require_condition(lambda: laptop.stat_path(TICKET)["attributes"].get("note") == "first", "the second delivery")
        wait_for_convergence(nas, desktop, laptop)
        time.sleep(8)  # The page asks for its receipts every 1.5 s.

        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "second")
        require_condition(lambda: laptop.stat_path(TICKET)["attributes"].get("note") == "second", "the correction")
        conflicts = laptop.stat_path(TICKET)["conflicts"]
        return f"the note has the conflicts {conflicts}" if conflicts else None


run_phone_case(find_violation)
