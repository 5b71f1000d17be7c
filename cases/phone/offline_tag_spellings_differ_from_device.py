"""PHO6: a phone's pending edits show the tags that the device will store, and do not conflict with each other.

Trigger: offline, add STRASSE to a file that is tagged Straße, and remove Straße. --control adds STRAßE.
Cause: the page compared tags in lower case, and the device by case folding.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

FILE_PATH = "/Devices/nas/docs/a.txt"


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"a.txt": "a"})
        nas.add_volume(root / "docs")
        nas.edit_entry(FILE_PATH, add_tags=["Straße"])
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.select_entry(FILE_PATH)
            phone.type_keys("#new-tag", ("STRAßE" if IS_CONTROL else "STRASSE") + ENTER_KEY)
            require_condition(phone.count_pending_edits, "the queued addition")
            phone.select_entry(FILE_PATH)
            if (tags := phone.get_texts(".details .tag")) != ["Straße"]:
                return f"the page shows the tags {tags}, expected only 'Straße'"
            phone.click_element(".tag button", "Remove tag Straße")
            require_condition(lambda: phone.count_pending_edits() == 2, "the queued removal")
            phone.connect_network()
            phone.wait_for_delivery()
            details = nas.stat_path(FILE_PATH)
            if details["tags"] or details["conflicts"]:
                return f"the tags are {details['tags']} and the conflicts {details['conflicts']}, expected none"


run_phone_case(find_violation)
