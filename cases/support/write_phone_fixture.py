#!/usr/bin/env python3
"""Writes the archive that cases/phone/released_storage_opens.py reads: a phone's storage and its device's state.

Run it once per release, from the root of a checkout of that release. The argument is the archive's path.
The storage is dumped as JSON, because a profile's files depend on the browser's version and on the origin's port.
The keys in the archive belong to no real household.
"""

import json
import struct
import sys
import tarfile
import zlib
from pathlib import Path

from core_support import link_files
from household import start_household
from phone_support import Phone, start_phone, write_files

DISK = "/Devices/nas/disk"
DUMP_SCRIPT = """
const waitFor = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
async function encode(value) {
  if (value instanceof ArrayBuffer) return { $buffer: new Uint8Array(value).toBase64() };
  if (value instanceof Blob) return { $blob: (await value.bytes()).toBase64(), type: value.type };
  if (value === null || typeof value !== "object") return value;
  if (Array.isArray(value)) return Promise.all(value.map(encode));
  if (value.constructor !== Object) throw new Error(`cannot encode a value of type ${value.constructor.name}`);
  const entries = Object.entries(value).map(async ([key, member]) => [key, await encode(member)]);
  return Object.fromEntries(await Promise.all(entries));
}
const database = await waitFor(indexedDB.open("hometree"));
const stores = [];
for (const name of database.objectStoreNames) {
  const store = database.transaction(name).objectStore(name);
  const { keyPath, autoIncrement } = store;
  const [keys, values] = await Promise.all([store.getAllKeys(), store.getAll()].map(waitFor));
  stores.push({ name, keyPath, autoIncrement, keys, values: await Promise.all(values.map(encode)) });
}
return JSON.stringify({ version: database.version, stores, localStorage: { ...localStorage } });
"""


def encode_png(size: int) -> bytes:
    chunks = [
        b"IHDR" + struct.pack(">IIBBBBB", size, size, 8, 0, 0, 0, 0),
        b"IDAT" + zlib.compress(bytes([0, *range(size)]) * size),
        b"IEND",
    ]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks
    )


def queue_write(phone: Phone, method: str, operation: str, body: dict, **query: str) -> None:
    phone.run_script(
        """
        const { routeRequest } = (await import(new URL("main.js", location))).modules["offline/transport.js"];
        const [method, operation, body, query, directory] = arguments;
        await routeRequest("GET", "list", { query: { path: directory } });
        await routeRequest(method, operation, { query, body: JSON.stringify(body) });
        """,
        method,
        operation,
        body,
        query,
        f"{DISK}/trip",
    )


def write_fixture(archive_path: Path) -> None:
    with start_household("nas") as (root, nas):
        write_files(
            root / "disk",
            {
                "trip/ticket.txt": "seat 12A",
                "trip/hotel.txt": "room 7",
                "trip/empty.txt": "",
                "trip/map.bin": bytes(range(251)) * 40_000,
                "photos/beach.png": encode_png(64),
                "papers/visa.md": "valid",
                "unpinned.txt": "at home",
            },
        )
        nas.add_volume(root / "disk")
        ticket_id, hotel_id = (nas.stat_path(f"{DISK}/trip/{name}.txt")["id"] for name in ("ticket", "hotel"))
        nas.call_api("PUT", "folders", {"rule": ""}, path="/Album")
        nas.call_api("PUT", "folders", {"rule": "ext:md"}, path="/Papers")
        link_files(nas, "/Album", hotel_id)
        nas.edit_entry(f"{DISK}/trip/ticket.txt", add_tags=["draft"])
        with start_phone(root, nas) as phone:
            phone.select_entry(f"{DISK}/photos")
            phone.click_element(".details button", "Keep thumbnails only")
            phone.pin_directory(f"{DISK}/trip")
            phone.pin_directory("/Papers")
            phone.wait_for_text("#readiness", "Ready for your trip")
            phone.disconnect_network()
            phone.select_entry(f"{DISK}/trip/ticket.txt")
            phone.append_to_note("window")
            phone.append_to_note(" seat ☕")
            phone.type_keys("#new-tag", "train\ue007")
            phone.click_element(".tag button", "Remove tag draft")
            phone.click_element(".rating button", "Rate 4 of 5")
            phone.type_keys("#display-name", "Outbound.txt\ue004")
            phone.wait_for_text("#banner", "6 edits are pending")
            queue_write(phone, "PUT", "folders", {}, path="/Tickets")
            queue_write(phone, "POST", "folders/link", {"folder": "/Tickets", "ids": [ticket_id]})
            queue_write(phone, "POST", "folders/link", {"folder": "/Album", "ids": [ticket_id]})
            queue_write(phone, "POST", "folders/unlink", {"folder": "/Album", "ids": [hotel_id]})
            storage = json.loads(phone.run_script(DUMP_SCRIPT))
            (cookie,) = phone.call_session("GET", "cookie")
            storage["cookie"] = {key: cookie[key] for key in ("name", "value", "path")}
        (root / "storage.json").write_text(json.dumps(storage))
        # The listener's port may be taken when the state is opened.
        nas.call_api("DELETE", "lan")
        nas.process.terminate()
        nas.process.wait()
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(root / "storage.json", "storage.json")
            archive.add(nas.home, nas.home.name, filter=lambda member: None if is_omitted(member.name) else member)


def is_omitted(member_name: str) -> bool:
    return Path(member_name).name.startswith(("LOG", "reserve", "api-port"))


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
