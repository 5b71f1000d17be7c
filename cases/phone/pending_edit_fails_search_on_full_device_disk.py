"""Reads work on a full disk, so a phone with a pending edit can search by a rule that needs the device (PHO1).

Trigger: offline, a phone tags a file. The device's state disk fills up, so it cannot take the edit. The phone connects
and searches for `volume:disk`. Mounts a tmpfs in a private mount namespace. --control makes no edit.
Cause: the search first delivered the pending edits, and failed with the error of that delivery.
"""

import os

from client_support import enter_mount_namespace, fill_disk, move_state_to_small_disk
from household import start_household, wait_until
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files
from phones_support import edit_on_phone


def find_violation():
    enter_mount_namespace()
    with start_household("nas") as (root, nas), move_state_to_small_disk(nas, root / "small"):
        write_files(root / "disk", {"ticket.txt": "1", "other.txt": "22"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            if not IS_CONTROL:
                edit_on_phone(phone, "/Devices/nas/disk/ticket.txt", add_tags=["trip"])
            file_id = nas.stat_path("/Devices/nas/disk/other.txt")["id"]

            def is_write_refused():
                """The device frees a reserve when its disk fills up."""
                fill_disk(root / "small/filler")
                edits = [{"id": file_id, "set": {"note": os.urandom(1000).hex()}} for _ in range(50)]
                status, content = nas.send_request("POST", "edits", {"edits": edits})
                if status not in (200, 507):
                    raise RuntimeError(f"the edit returned {status}: {content}")
                return status == 507

            require_condition(is_write_refused, "a refused write", 20)
            phone.connect_network()
            phone.open_view("files", rule="volume:disk")
            if not wait_until(lambda: "ticket.txt" in phone.get_texts(".entry-name"), 20):
                return f"the rule search shows {phone.get_text('main')[:200]!r}"
            return None


run_phone_case(find_violation)
