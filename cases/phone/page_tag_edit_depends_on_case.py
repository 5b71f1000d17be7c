"""An edit of a tag supersedes the spelling that the page showed.

Trigger: remove `Beach` from a selection in which one file has `beach`.
Cause: the page looked the base revision up by the exact spelling. --control uses one spelling.
Found by: the independent test of phones and the page.
"""

from core_support import create_volume
from household import start_household
from phone_support import IS_CONTROL, SELECT_ALL_KEYS, run_phone_case, start_phone


def find_violation():
    with start_household("nas") as (root, nas):
        create_volume(nas, root / "docs", ["a.txt", "b.txt"])
        nas.edit_entry("/Devices/nas/docs/a.txt", add_tags=["Beach" if IS_CONTROL else "beach"])
        nas.edit_entry("/Devices/nas/docs/b.txt", add_tags=["Beach"])
        with start_phone(root, nas) as phone:
            phone.select_entry("/Devices/nas/docs/a.txt")
            phone.disconnect_network()
            phone.type_keys("#entries", SELECT_ALL_KEYS)
            phone.click_element(".selection-bar button", "Tag or rate")
            phone.type_keys("#removed-tag", "B")
            phone.click_element("dialog button", "Save")
            phone.wait_for_text(".entry", "Pending")
            listing = phone.get_text(".entry")
            phone.connect_network()
            phone.wait_for_delivery()
            if (conflict_count := nas.call_api("GET", "conflicts")["total_count"]) or "beach" in listing.lower():
                return f"the removal caused {conflict_count} conflicts, and the phone listed {listing!r}"


run_phone_case(find_violation)
