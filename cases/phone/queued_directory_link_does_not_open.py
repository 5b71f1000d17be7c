"""Offline, a phone lists every folder, with its own edits.

Trigger: add a directory to an album offline, and open it there.
Cause: paths were resolved without the queued links. --control stays online.
Found by: the independent test of phones and the page.
"""

from household import start_household, wait_until
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"rome/tickets/a.txt": "a"})
        nas.add_volume(root / "docs")
        with start_phone(root, nas) as phone:
            if not IS_CONTROL:
                phone.disconnect_network()
            phone.open_view("files", path="/Devices/nas/docs/rome")
            phone.click_element(".details button", "Add to folder")
            phone.type_keys("#folder-path", "Trip" + ENTER_KEY)
            require_condition(lambda: not phone.get_texts("dialog"), "the end of the dialog")
            for path, name in ("/Trip/rome/tickets", "a.txt"), ("/Trip/rome", "tickets"):
                phone.open_view("files", path=path)
                if not wait_until(lambda: name in phone.get_text(".entry"), 30):
                    return f"{path} shows {phone.get_text('.listing-message')!r}, expected {name}"


run_phone_case(find_violation)
