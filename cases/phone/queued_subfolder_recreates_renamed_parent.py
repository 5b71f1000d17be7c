"""A new subfolder is created in the folder that was chosen.

Trigger: a phone creates it offline, and another device renames the parent before the delivery.
Cause: the queue named a new folder, and the links into it, by path. --control omits the rename.
Found by: the author of the page's folder actions by ID.
"""

from core_support import list_names
from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, run_phone_case, start_phone


def find_violation():
    with start_household("nas") as (root, nas):
        nas.call_api("PUT", "folders", {"rule": ""}, path="/Draft")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.open_view("files", path="/Draft")
            phone.click_element(".details button", "New subfolder")
            phone.type_keys("#folder-name", "Rome" + ENTER_KEY)
            phone.wait_for_text("#banner", "1 edit is pending")
            parent_path = "/Draft" if IS_CONTROL else "/Trips"
            if not IS_CONTROL:
                nas.call_api("POST", "folders/move", {"from": "/Draft", "to": parent_path})
            phone.connect_network()
            phone.wait_for_delivery()
            if (names := list_names(nas, parent_path)) != ["Rome"]:
                return f"{parent_path} lists {names}, expected ['Rome']; / lists {list_names(nas, '/')}"


run_phone_case(find_violation)
