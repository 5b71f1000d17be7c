"""A phone that is paired with --folder reads only what was put into that folder.

Trigger: an album links a blank form, which is deleted. Its private copy inherits the link, and is then filled in.
Cause: Scope granted every file that the album lists, and a read followed a change that the scanner had not recorded.
--control keeps the linked form.
Found by: the author of the restrictions on inherited links.
"""

import shutil

from disk_support import IS_CONTROL, run_case, start_household, write_file
from phone_support import enable_lan_listener, require_condition, send_lan_request


def find_violation():
    with start_household("nas") as (root, nas):
        write_file(root / "family/form.txt")
        shutil.copytree(root / "family", root / "parents")
        write_file(root / "family/other.txt")
        (root / "unwatched.txt").hardlink_to(root / "parents/form.txt")
        nas.add_volume(root / "family")
        nas.add_volume(root / "parents")
        nas.create_album("/Kids", "/Devices/nas/family/form.txt")
        nas.wait_for_comparison()
        private_id = nas.get_id("/Devices/nas/parents/form.txt")
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "tablet", "folders": ["/Kids"]})["token"]
        if not IS_CONTROL:
            (root / "family/form.txt").unlink()
            nas.wait_for_comparison()
            require_condition(
                lambda: [entry["id"] for entry in nas.list_entries("/Kids")] == [private_id], "the inherited link"
            )
        # A write through a hard link outside the volume causes no notification.
        (root / "unwatched.txt").write_text("salary")
        if send_lan_request(port, token, "GET", f"/v1/content?id={private_id}") == (200, b"salary"):
            return "the phone reads the rewritten private copy before it is scanned"
        nas.wait_for_comparison()
        if send_lan_request(port, token, "GET", f"/v1/content?id={private_id}") == (200, b"salary"):
            return "the phone reads the rewritten private copy"


run_case(find_violation)
