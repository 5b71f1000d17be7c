"""No request of a phone that is paired with --folder makes other content readable to it.

Trigger: a private copy inherits the link of a deleted blank form. The phone links it into another of its albums, and
the copy is filled in later.
Cause: InheritedAnnotations trusted every link that was made on the file itself, also that of a limited phone.
--control omits the phone's link.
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
        nas.add_volume(root / "family")
        nas.add_volume(root / "parents")
        nas.create_album("/Kids", "/Devices/nas/family/form.txt")
        nas.create_album("/Kids/School")
        nas.wait_for_comparison()
        private_id = nas.get_id("/Devices/nas/parents/form.txt")
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "tablet", "folders": ["/Kids"]})["token"]
        (root / "family/form.txt").unlink()
        nas.wait_for_comparison()
        target = f"/v1/content?id={private_id}"
        require_condition(lambda: send_lan_request(port, token, "GET", target)[0] == 200, "the inherited link")
        if not IS_CONTROL:
            send_lan_request(port, token, "POST", "/v1/folders/link", {"folder": "/Kids/School", "ids": [private_id]})
        (root / "parents/form.txt").write_text("salary")
        nas.wait_for_comparison()
        if send_lan_request(port, token, "GET", target) == (200, b"salary"):
            return "the phone reads the rewritten private copy"


run_case(find_violation)
