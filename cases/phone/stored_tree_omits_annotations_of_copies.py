"""A rule folder lists compared copies once with all their annotations, and the phone's view never goes back.

Cause: TreeWalker.findDetails passes entry.withCopyCount(0), for which SnapshotView.findDetails skips CopyDetails.
DetailsEncoder therefore always writes an empty annotated_copies. Offline, the copies' tags and ratings vanish, and
entry-edits.js, loadCopyEdits queues no removal for them, so a removed tag returns. --control puts all annotations
on the listed copy.

Found by: the independent test of phones and access, on bf24f69.
"""

# Expected failure: after the offline removal of 'unpaid' was delivered, tags=

import shutil

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

LISTED_PATH = "/Texts/bill.txt"


def read_marks(phone):
    phone.select_entry(LISTED_PATH)
    return phone.run_script(
        "return [...document.querySelectorAll('.entry :is(.mark-star, .mark-tag)')].map((mark) => mark.title)"
    )


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"documents/bill.txt": "bill " * 1000})
        shutil.copytree(root / "disk/documents", root / "disk/mirror")
        nas.add_volume(root / "disk")
        nas.call_api("PUT", "folders", {"rule": "ext:txt"}, path="/Texts")
        require_condition(
            lambda: nas.call_api("GET", "list", path="/Texts")["total_count"] == 1, "the comparison of the copies", 120
        )
        first_path, second_path = [
            LISTED_PATH if IS_CONTROL else f"/Devices/nas/disk/{name}/bill.txt" for name in ("documents", "mirror")
        ]
        nas.edit_entry(first_path, add_tags=["unpaid", "tax"])
        nas.edit_entry(second_path, add_tags=["unpaid", "car"], set={"rating": 5})
        with start_phone(root, nas) as phone:
            online_marks = read_marks(phone)
            phone.disconnect_network()
            offline_marks = read_marks(phone)
            phone.click_element(".details button", "Remove tag unpaid")
            require_condition(phone.count_pending_edits, "the queued removal")
            phone.connect_network()
            phone.wait_for_delivery()
            final_tags = nas.stat_path(LISTED_PATH)["tags"]
            if offline_marks != online_marks or "unpaid" in final_tags:
                return (
                    f"online {online_marks}, offline {offline_marks}; after the "
                    f"offline removal of 'unpaid' was delivered, tags={final_tags}"
                )


run_phone_case(find_violation)
