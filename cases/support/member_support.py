"""A phone that is paired with the NAS, and two more members with LAN listeners on their own loopback addresses."""

import contextlib
import json
import time
from collections.abc import Iterator
from pathlib import Path

from household import Device, start_household, wait_for_convergence
from phone_support import Phone, enable_lan_listener, find_free_port, require_condition, write_files

VOLUME = "/Devices/desktop/disk"
TICKET = f"{VOLUME}/trip/ticket.txt"
PAGE_SCRIPT = "const { modules } = await import(new URL('main.js', location));"
SESSION_ITEM = "localStorage[`session:${location.pathname}`]"
# Exceeds the page's polling interval and the 5 s that a selection of a member can take.
SELECTION_SETTLE_S = 8
NOTE_SCRIPT = """
const { getJson, sendJson } = modules["core/api.js"];
const { id, attribute_revisions: revisions } = await getJson("stat", { path: arguments[0] });
const edit = { id, set: { note: arguments[1] }, base_revisions: { note: revisions.note ?? null } };
await sendJson("POST", "edits", {}, { edits: [edit] });
"""


@contextlib.contextmanager
def start_members(phone_class: type[Phone]) -> Iterator[tuple[Path, Phone, Device, Device, Device]]:
    """Yields a phone that Chromium lets reach the desktop only by name, and the laptop only by address."""
    with start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop):
        write_files(root / "disk", {"trip/ticket.txt": "seat 12A", "page.html": "<script>document.title=1</script>"})
        desktop.add_volume(root / "disk")
        desktop.call_api("PUT", "lan", {"listen": f"127.0.0.2:{find_free_port()}", "names": ["desktop.lan"]})
        laptop.call_api("PUT", "lan", {"listen": f"127.0.0.3:{find_free_port()}"})
        with contextlib.closing(phone_class(root / "phone", nas, enable_lan_listener(nas))) as phone:
            phone.host_rules += ["MAP desktop.lan 127.0.0.2", "EXCLUDE 127.0.0.3"]
            wait_for_convergence(nas, desktop, laptop)
            phone.start_browser()
            phone.pair_with_device()
            require_condition(lambda: len(read_members(phone)) == 2, "the list of members")
            wait_for_convergence(nas, desktop, laptop)
            yield root, phone, nas, desktop, laptop


def read_members(phone: Phone) -> list[dict]:
    texts = phone.read_store("state", "members " + phone.run_script("return location.pathname"))
    return json.loads(texts[0]) if texts else []


def read_json(phone: Phone, operation: str, **query: object) -> dict:
    """Reads as the page's views do."""
    return phone.run_script(PAGE_SCRIPT + "return modules['core/api.js'].getJson(...arguments)", operation, query)


def wait_for_member(phone: Phone, *names: str) -> str:
    script = (
        PAGE_SCRIPT + "const { liveState } = modules['core/live.js'];"
        "return !liveState.errorCode && liveState.status?.device_name"
    )
    return require_condition(lambda: (name := phone.run_script(script)) in names and name, f"one of {names}")


def wait_for_restarted_nas(phone: Phone) -> None:
    """Returns once the page has used only the NAS for a while. Just after its restart, the page still shows the NAS's
    former status, although it may be about to select another member.
    """
    script = PAGE_SCRIPT + (
        "return modules['core/api.js'].getMemberPath() || modules['core/live.js'].liveState.errorCode"
    )
    selected_since = time.monotonic()

    def is_settled() -> bool:
        nonlocal selected_since
        if phone.run_script(script):
            selected_since = time.monotonic()
        return time.monotonic() - selected_since > SELECTION_SETTLE_S

    require_condition(is_settled, "the page's return to the NAS")
    wait_for_member(phone, "nas")
