"""What a release stored on a phone opens whole: its pinned files open offline, and each pending edit counts once.

Each archive comes from support/write_phone_fixture.py. It lacks the volume, so no pinned file can be downloaded again.
--control omits the second delivery, from a restored copy of the same storage.
"""

import contextlib
import hashlib
import json
import tarfile
import tempfile
import time
from pathlib import Path

from household import Device
from phone_support import HOST_NAME, IS_CONTROL, Phone, enable_lan_listener, require_condition, run_phone_case

ARCHIVE_PATHS = [Path(f"cases/fixtures/phone-{commit}.tar.xz") for commit in ("54846531", "36c0bc8c")]
DISK = "/Devices/nas/disk"
TICKET = f"{DISK}/trip/ticket.txt"
TEXTS_BY_PATH = {f"{DISK}/trip/hotel.txt": "room 7", "/Papers/visa.md": "valid"}
CONTENTS_BY_PATH = {
    TICKET: b"seat 12A",
    f"{DISK}/trip/empty.txt": b"",
    f"{DISK}/trip/map.bin": bytes(range(251)) * 40_000,
}
RESTORE_SCRIPT = """
const storage = JSON.parse(arguments[0], (_, value) => {
  if (value?.$buffer !== undefined) return Uint8Array.fromBase64(value.$buffer).buffer;
  return value?.$blob === undefined ? value : new Blob([Uint8Array.fromBase64(value.$blob)], value);
});
localStorage.clear();
Object.assign(localStorage, storage.localStorage);
const request = indexedDB.open("hometree", storage.version);
request.onupgradeneeded = () => {
  for (const { name, keys, values, ...options } of storage.stores) {
    const store = request.result.createObjectStore(name, options);
    values.forEach((value, index) => store.add(value, options.keyPath ? undefined : keys[index]));
  }
};
await new Promise((resolve, reject) => Object.assign(request, { onsuccess: resolve, onerror: reject }));
request.result.close();
await (await import(`${storage.cookie.path}offline/registration.js`)).registerServiceWorker();
"""
DIGEST_SCRIPT = """
const response = await fetch(`v1/content?id=${arguments[0]}&revision=${arguments[1]}`);
return new Uint8Array(await crypto.subtle.digest("SHA-256", await response.arrayBuffer())).toHex();
"""


def start_offline_with_storage(phone: Phone, origin: str, storage_text: str) -> None:
    """Installs the current page over the released storage, and starts it for the first time without a network."""
    cookie = json.loads(storage_text)["cookie"]
    phone.proxy.set_connected(True)
    phone.call_session("POST", "url", {"url": f"{origin}/login/login.js"})
    phone.send_devtools_command("Storage.clearDataForOrigin", origin=origin, storageTypes="all")
    phone.call_session("POST", "cookie", {"cookie": {**cookie, "secure": True, "httpOnly": True}})
    phone.run_script(RESTORE_SCRIPT, storage_text)
    state_script = "return (await navigator.serviceWorker.getRegistration(arguments[0])).active?.state"
    require_condition(lambda: phone.run_script(state_script, cookie["path"]) == "activated", "the service worker")
    phone.proxy.set_connected(False)
    phone.page_url = origin + cookie["path"]
    phone.load_page()
    phone.wait_for_text("#banner", "10 edits are pending")


def find_pin_violation(phone: Phone, nas: Device) -> str | None:
    phone.open_view("pins")
    phone.wait_for_text("#readiness", "Ready for your trip")
    if len(pins := phone.get_texts(".pin")) != 3:
        return f"the pins are {pins}, expected 3"
    for path, expected_text in TEXTS_BY_PATH.items():
        if (text := phone.read_text_preview(path)) != expected_text:
            return f"the preview of {path} shows {text!r}, expected {expected_text!r}"
    for path, content in CONTENTS_BY_PATH.items():
        entry = nas.stat_path(path)
        if phone.run_script(DIGEST_SCRIPT, entry["id"], entry["revision"]) != hashlib.sha256(content).hexdigest():
            return f"the stored {path} has the wrong SHA-256"
    phone.open_view("files", path=f"{DISK}/photos")
    width_script = "return document.querySelector('.entry img')?.naturalWidth"
    require_condition(lambda: phone.run_script(width_script), "the pinned thumbnail")
    return None


def describe_edits(nas: Device) -> dict:
    ticket = nas.stat_path(TICKET)
    return {
        **{key: ticket[key] for key in ("attributes", "tags", "conflicts")},
        **{
            path: [entry["name"] for entry in nas.call_api("GET", "list", path=path)["entries"]]
            for path in ("/Album", "/Tickets")
        },
    }


def check_archive(archive_path: Path) -> str | None:
    expected_edits = {
        "attributes": {"note": "window seat ☕", "rating": "4", "display_name": "Outbound.txt"},
        "tags": ["train"],
        "conflicts": [],
        "/Album": ["Outbound.txt"],
        "/Tickets": ["Outbound.txt"],
    }
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        root = Path(directory)
        with tarfile.open(archive_path) as archive:
            archive.extractall(root)
        nas = Device(root, "nas", "512m")
        stack.callback(nas.kill_process)
        nas.start_process()
        nas.call_api("POST", "sync/accept-stale")
        port = enable_lan_listener(nas)
        phone = stack.enter_context(contextlib.closing(Phone(root / "phone", nas, port)))
        phone.start_browser()
        tree_digests = set()
        for _ in range(1 if IS_CONTROL else 2):
            start_offline_with_storage(phone, f"https://{HOST_NAME}:{port}", (root / "storage.json").read_text())
            if violation := find_pin_violation(phone, nas):
                return f"before the first sync, {violation}"
            start_time = time.time()
            phone.connect_network()
            phone.wait_for_delivery()
            phone.wait_for_sync(start_time)
            if (edits := describe_edits(nas)) != expected_edits:
                return f"the device has {edits}, expected {expected_edits}"
            tree_digests.add(nas.call_api("GET", "status")["tree_digest"])
            phone.disconnect_network()
            if violation := find_pin_violation(phone, nas):
                return f"after the first sync, {violation}"
        return "the second delivery changed the tree" if len(tree_digests) > 1 else None


def find_violation() -> str | None:
    for archive_path in ARCHIVE_PATHS:
        if violation := check_archive(archive_path):
            return f"{archive_path.name}: {violation}"
    return None


run_phone_case(find_violation)
