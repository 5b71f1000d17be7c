"""An annotation never lands on an unrelated directory.

Trigger: while the note of the open directory is being typed, it is renamed and a new one takes its name.
Cause: the panel reloaded by path, and its editor adopted the new ID. --control omits the new directory.
Found by: the independent test of phones and the page.
"""

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"Inbox/a.txt": "a"})
        nas.add_volume(root / "docs")
        with start_phone(root, nas) as phone:
            phone.open_view("files", path="/Devices/nas/docs/Inbox")
            phone.type_keys("#note", "tax")
            phone.disconnect_network()
            (root / "docs/Inbox").rename(root / "docs/Tax")
            if not IS_CONTROL:
                write_files(root / "docs", {"Inbox/new.txt": "new"})
            nas.rescan_volumes()
            nas.edit_entry("/Devices/nas/docs/Tax", add_tags=["reloaded"])
            if not IS_CONTROL:
                nas.edit_entry("/Devices/nas/docs/Inbox", add_tags=["reloaded"])
            phone.connect_network()
            phone.wait_for_text(".details .tags", "reloaded")
            phone.append_to_note("")
            phone.wait_for_delivery()
            if (note := nas.stat_path("/Devices/nas/docs/Tax")["attributes"].get("note")) != "tax":
                return f"the renamed directory has the note {note!r}, expected 'tax'"


run_phone_case(find_violation)
