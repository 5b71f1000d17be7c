"""A limited phone's edit of a moved file grants only the content that the phone saw.

Trigger: two compared copies with 5 stars have moved to other volumes. A phone that is limited to `rating:>=4` gives
the listed one 4 stars, which also applies to the omitted one. Both files then get other content.
Cause: only the listed copy's revision was bound to its content. --control leaves the rating out.
Found by: the review of the edits of omitted copies.
"""

import json
import shutil
import uuid

from disk_support import start_household
from phone_support import (
    IS_CONTROL,
    enable_lan_listener,
    require_condition,
    run_phone_case,
    send_lan_request,
    write_files,
)

FILE_NAMES = "first.txt", "second.txt"


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "inbox", {"kept": "kept", **dict.fromkeys(FILE_NAMES, "blank form" * 100)})
        for volume in "inbox", "archive":
            nas.add_volume(root / volume)
        for name in FILE_NAMES:
            nas.run_cli("set", f"/Devices/nas/inbox/{name}", "rating=5")
        nas.wait_for_comparison()
        paths = [f"/Devices/nas/archive/{name}" for name in FILE_NAMES]
        for name, path in zip(FILE_NAMES, paths, strict=True):
            shutil.move(root / "inbox" / name, root / "archive" / name)
            nas.rescan_volumes()
            require_condition(lambda path=path: nas.stat_path(path)["attributes"], f"the rating of {path}")
        nas.run_cli("duplicates", "--verify")
        nas.run_cli("folder", "create", "/Best", "--rule", "rating:>=4")
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "phone", "folders": ["/Best"]})["token"]

        listed = json.loads(send_lan_request(port, token, "GET", "/v1/list?path=/Best")[1])["entries"][0]
        delivery = {
            "delivery_id": f"{uuid.uuid4()}/1",
            "base_revisions": list(nas.call_api("GET", "stat", id=listed["id"])["attribute_revisions"].values()),
            "action": "annotate",
            "id": listed["id"],
            "set": {} if IS_CONTROL else {"rating": "4"},
        }
        status, body = send_lan_request(port, token, "POST", "/v1/offline/edits", delivery)
        if status != 200:
            raise RuntimeError(f"the delivery returned {status}: {body}")

        for name, path in zip(FILE_NAMES, paths, strict=True):
            (root / "archive" / name).write_text(f"private answers in {name}")
            nas.rescan_volumes()
            status, body = send_lan_request(port, token, "GET", f"/v1/content?id={nas.get_id(path)}")
            if status != 404:
                return f"the phone's read of the changed {name} returned {status}, expected 404: {body}"


run_phone_case(find_violation)
