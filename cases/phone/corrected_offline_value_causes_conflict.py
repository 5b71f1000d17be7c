"""Only concurrent edits conflict.

Trigger: offline, set an invalid display name and correct it.
Cause: the correction's only base was the refused edit. --control uses two valid names.
Found by: the independent test of phones and the page.
"""

from core_support import create_volume
from household import start_household
from phone_support import IS_CONTROL, SELECT_ALL_KEYS, TAB_KEY, run_phone_case, start_phone


def find_violation():
    with start_household("nas") as (root, nas):
        create_volume(nas, root / "docs", ["a.txt"])
        nas.edit_entry("/Devices/nas/docs/a.txt", set={"display_name": "old a.txt"})
        with start_phone(root, nas) as phone:
            phone.select_entry("/Devices/nas/docs/a.txt")
            phone.disconnect_network()
            for name in "1.2" if IS_CONTROL else "1/2", "1-2":
                phone.type_keys("#display-name", SELECT_ALL_KEYS + name + TAB_KEY)
            phone.wait_for_text("#banner", "2 edits are pending")
            phone.connect_network()
            phone.wait_for_delivery()
            details = nas.stat_path("/Devices/nas/docs/a.txt")
            if details["conflicts"] or details["attributes"] != {"display_name": "1-2"}:
                return f"the file has {details['attributes']} and the conflicts {details['conflicts']}"


run_phone_case(find_violation)
