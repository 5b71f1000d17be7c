"""Reads work on a full disk, so a connected phone can search by rule. Mounts a tmpfs in a private mount namespace.

Cause: the page shows only states that it has stored, the device could not send a new one without writing to its disk,
and the stored tree can answer only searches of names. --control does not fill the disk.
Found by: the author of the fallback to the stored names.
"""

from client_support import enter_mount_namespace, fill_disk, move_state_to_small_disk
from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files


def find_violation():
    enter_mount_namespace()
    with start_household("nas") as (root, nas), move_state_to_small_disk(nas, root / "small"):
        write_files(root / "disk", {"ticket.txt": "1"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            write_files(root / "disk", {"new.txt": "22"})
            nas.rescan_volumes()
            if not IS_CONTROL:
                fill_disk(root / "small/filler")
            phone.connect_network()
            phone.open_view("files", rule="ext:txt")
            if not wait_until(lambda: "ticket.txt" in phone.get_texts(".entry-name"), 20):
                return f"the rule search shows {phone.get_text('main')[:200]!r}"


run_phone_case(find_violation)
