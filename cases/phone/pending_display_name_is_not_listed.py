"""A phone's folders and searches show its stored tree with its own edits on top.

Trigger: offline, set the display name of a file in a rule folder. --control delivers the edit.
Cause: only a device named and ordered the entries of a listing.
Found by: the independent test of clients and connectors.
"""

from household import start_household, wait_until
from phone_support import IS_CONTROL, TAB_KEY, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"a.txt": "a"})
        nas.add_volume(root / "docs")
        nas.run_cli("folder", "create", "/Texts", "--rule", "ext:txt")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.select_entry("/Texts/a.txt")
            phone.type_keys("#display-name", "ticket.txt" + TAB_KEY)
            require_condition(phone.count_pending_edits, "the queued edit")
            if IS_CONTROL:
                phone.connect_network()
                require_condition(lambda: not phone.read_store("outbox"), "a sync after the delivery")
            if not wait_until(lambda: phone.get_text(".entry-name") == "ticket.txt", 10):
                return f"/Texts lists {phone.get_texts('.entry-name')}, expected the display name 'ticket.txt'"


run_phone_case(find_violation)
