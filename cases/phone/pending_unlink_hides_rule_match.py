"""PHO5: offline, a folder lists the files that its rule matched at the last sync.

Trigger: offline, remove the link of a file that the folder's rule also matches. --control delivers the edit.
Cause: the stored listing did not say whether the rule matches a linked entry.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"a.txt": "a", "b.txt": "bb"})
        nas.add_volume(root / "docs")
        nas.run_cli("folder", "create", "/Texts", "--rule", "ext:txt")
        nas.run_cli("folder", "link", "/Texts", "/Devices/nas/docs/a.txt")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.select_entry("/Devices/nas/docs/a.txt")
            phone.click_element(".details button", "Remove from /Texts")
            require_condition(phone.count_pending_edits, "the queued edit")
            if IS_CONTROL:
                phone.connect_network()
                require_condition(lambda: not phone.read_store("outbox"), "a sync after the delivery")
            phone.select_entry("/Texts/b.txt")
            if "a.txt" not in phone.get_texts(".entry-name"):
                return "/Texts omits a.txt, which its rule matches"


run_phone_case(find_violation)
