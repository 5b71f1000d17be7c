"""A phone whose header says "Up to date" lists the tree offline (B2, PHO1).

Trigger: a phone is paired over a link on which its first sync takes some seconds, and leaves the network as soon as its
header says "Up to date". The header says so from the first status on, for the whole first sync, and the phone then
lists nothing. --control does not limit the link, and lets the first sync end before it reads the header.
Cause (confirmed by reading): `describeSyncState` in web/shell/header.js says "Updating" only if `phoneState.manifest`
is set, so a phone without a stored tree shows the state of the member.
"""
# Expected failure: after 'Up to date', an offline listing gave

import contextlib
import os
import time

from household import start_household, wait_until
from member_support import PAGE_SCRIPT
from phone_support import (
    IS_CONTROL, Phone, enable_lan_listener, require_condition, run_phone_case, write_files,
)

FILE_COUNT = 20_000
LIST_SCRIPT = PAGE_SCRIPT + """
const query = { path: "/Devices/nas/disk", limit: 1 };
return modules["core/api.js"].getJson("list", query).then((page) => page.total_count, String);
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {f"{os.urandom(100).hex()}.txt": "" for _ in range(FILE_COUNT)})
        nas.add_volume(root / "disk")
        with contextlib.closing(Phone(root / "phone", nas, enable_lan_listener(nas))) as phone:
            phone.proxy.bytes_per_second = None if IS_CONTROL else 100_000
            phone.start_browser()
            start_time = time.time()
            phone.call_session("POST", "url", {"url": nas.call_api("POST", "lan/clients", {"name": "phone"})["url"]})
            phone.page_url = require_condition(
                lambda: "/b/" in (url := phone.call_session("GET", "url")) and url.split("#")[0], "the sign-in")
            require_condition(
                lambda: phone.run_script("return navigator.serviceWorker.controller !== null"), "the service worker")
            if IS_CONTROL:
                phone.wait_for_sync(start_time)
            if not wait_until(lambda: phone.get_text("#sync-state") == "Up to date", 90):
                return f"the header is {phone.get_text('#sync-state')!r} after 90 s; expected 'Up to date'"
            phone.proxy.set_connected(False)
            phone.restart_browser()
            if (result := phone.run_script(LIST_SCRIPT)) != FILE_COUNT:
                return f"after 'Up to date', an offline listing gave {result!r}; expected {FILE_COUNT} entries"
            return None


run_phone_case(find_violation)
