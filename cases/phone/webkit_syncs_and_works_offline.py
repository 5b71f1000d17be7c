"""P1, P2: in WebKit, a phone stores the tree and its changes, and offline lists, searches and edits.

Trigger: the browser is WebKitGTK. Requires WebKitWebDriver and xvfb-run on PATH. --control uses Chromium.
Cause: none known; the other cases use only Chromium.
Found by: a review of the browsers that the tests cover.
"""

import contextlib
import time

from household import start_household
from phone_support import IS_CONTROL, Phone, enable_lan_listener, run_phone_case, write_files
from webkit_phone import WebKitPhone

VOLUME = "/Devices/nas/docs"
# Enough for a segment that is stored as several values.
FILE_COUNT = 6000
QUERIES = [
    ("list", {"path": f"{VOLUME}/scans", "sort": "size", "order": "desc"}),
    ("list", {"path": "/Texts", "offset": 3000}),
    ("search", {"rule": "resume -tag:done"}),
    ("search", {"rule": "ext:txt size:>90 (scan OR tag:done)"}),
]
READ_SCRIPT = """
const { modules } = await import(new URL("main.js", location));
return modules["core/api.js"].getJson(...arguments);
"""


def describe_page(page: dict) -> tuple:
    return page["total_count"], [(entry["id"], entry["name"], entry["size"]) for entry in page["entries"]]


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        scans = {f"scans/Scan {index}.txt": f"{index}".ljust(index % 97) for index in range(FILE_COUNT)}
        write_files(root / "docs", {**scans, "trip/ticket.txt": "seat 12A", "Résumé 1.pdf": "a", "resume 2.pdf": "bb"})
        nas.add_volume(root / "docs")
        nas.call_api("PUT", "folders", {"rule": "ext:txt"}, path="/Texts")
        phone_class = Phone if IS_CONTROL else WebKitPhone
        with contextlib.closing(phone_class(root / "phone", nas, enable_lan_listener(nas))) as phone:
            phone.start_browser()
            phone.pair_with_device()
            write_files(root / "docs", {"scans/Scan 7.txt": "x" * 500, "resume 3.pdf": "ccc"})
            nas.call_api("POST", "volumes/rescan")
            start_time = time.time()
            nas.edit_entry(f"{VOLUME}/resume 2.pdf", add_tags=["done"])
            phone.wait_for_sync(start_time)
            phone.disconnect_network()
            phone.call_session("POST", "refresh", {})
            phone.wait_for_text("#banner", "Offline")
            for operation, query in QUERIES:
                expected = describe_page(nas.call_api("GET", operation, **query))
                if (actual := describe_page(phone.run_script(READ_SCRIPT, operation, query))) != expected:
                    return f"offline, {query} gives {str(actual)[:300]}; expected {str(expected)[:300]}"
            phone.select_entry(f"{VOLUME}/trip/ticket.txt")
            phone.append_to_note("window seat")
            phone.connect_network()
            phone.wait_for_delivery()
            if (note := nas.stat_path(f"{VOLUME}/trip/ticket.txt")["attributes"].get("note")) != "window seat":
                return f"the device has the note {note!r}"


run_phone_case(find_violation)
