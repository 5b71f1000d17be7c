"""The check for known content tells a phone the name and size of a file in an excluded directory.

Promise (docs/uploads.md#phones, UPL3, VOL9): the check reveals no file that the phone may not see.

Trigger: a subdirectory of the phone's upload directory is excluded, and the phone offers a file below it. The answer is
`digest_needed` only if the host has that name with that size. `--control` leaves the excluded directory empty.

Cause (confirmed): KnownContent.examineFile lists candidates on the disk before anything calls requireListed.
"""
# Expected failure: expected one answer for both excluded names

import json

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, WebDavPhone, require_webdav, send_request, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    phone = WebDavPhone(nas, upload=f"{VOLUME}/Ana")
    require_webdav(phone, "MKCOL", "Ana/Private")
    require_webdav(phone, "PUT", "Ana/shared.txt", b"12345")
    nas.run_cli("volume", "exclude", f"{VOLUME}/Ana/Private")
    if not IS_CONTROL:
        (root / "Ana/Private/present.txt").write_text("12345")
    files = [{"name": name, "size": 5} for name in ("Private/present.txt", "Private/absent.txt", "shared.txt")]
    _, body, _ = send_request(phone, "POST", f"/v1/uploads/offers?directory={VOLUME}/Ana", json.dumps({"files": files}))
    present, absent, shared = (answer["status"] for answer in json.loads(body)["files"])
    if present != absent or shared != "digest_needed":
        return f"expected one answer for both excluded names; got {present} and {absent}, and {shared} for a listed one"


run_case(find_violation)
