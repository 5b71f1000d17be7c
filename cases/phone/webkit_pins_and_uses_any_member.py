"""In WebKit, a pin and the edits of two tabs survive a frozen page, a closed page and the loss of the paired computer.

Trigger: the pages are frozen during a download, its tab is closed, and the NAS is killed. --control omits these.
Cause: WebKit stores no blob in a private window, so no file could be pinned. And a page that was left kept its
open transactions, which blocked the next one.
"""

import hashlib
import random
import signal
import time

from household import wait_for_convergence
from member_support import TICKET, VOLUME, read_json, start_members, wait_for_member
from phone_support import IS_CONTROL, require_condition, run_phone_case, send_signal, write_files
from webkit_phone import WebKitPhone

CONTENT = random.Random(1).randbytes(30_000_000)
LENGTH_SCRIPT = """
const { readStoredLengths } = (await import(new URL("main.js", location))).modules["offline/file-pieces.js"];
return Math.max(0, ...(await readStoredLengths()).values());
"""
DIGEST_SCRIPT = """
const response = await fetch(`v1/content?id=${arguments[0]}&revision=${arguments[1]}`);
return new Uint8Array(await crypto.subtle.digest("SHA-256", await response.arrayBuffer())).toHex();
"""


def find_violation() -> str | None:
    with start_members(WebKitPhone) as (root, phone, nas, desktop, laptop):
        write_files(root / "disk", {"trip/video.bin": CONTENT})
        desktop.rescan_volumes()
        wait_for_convergence(nas, desktop, laptop)
        video = desktop.stat_path(f"{VOLUME}/trip/video.bin")
        phone.wait_for_text("body", "Devices")
        require_condition(lambda: read_json(phone, "list", path=f"{VOLUME}/trip")["total_count"] == 2, "the video")
        phone.proxy.bytes_per_second = 300_000
        phone.pin_directory(f"{VOLUME}/trip")
        require_condition(lambda: phone.run_script(LENGTH_SCRIPT) > 1000, "the first piece")
        phone.select_entry(TICKET)
        phone.append_to_note("window")

        first_tab = phone.call_session("GET", "window")
        second_tab = phone.call_session("POST", "window/new", {"type": "window"})
        phone.call_session("POST", "window", second_tab)
        phone.call_session("POST", "window/rect", {"width": 1360, "height": 1000})
        phone.load_page()
        phone.select_entry(TICKET)
        phone.wait_for_text("#note", "window")
        phone.append_to_note(" seat")
        if not IS_CONTROL:
            process_ids = phone.list_page_processes()
            require_condition(lambda: process_ids, "the processes of the pages", 1)
            send_signal(process_ids, signal.SIGSTOP)
            desktop.edit_entry(TICKET, add_tags=["train"])
            time.sleep(12)  # Longer than every timeout of the page.
            send_signal(process_ids, signal.SIGCONT)
            require_condition(lambda: read_json(phone, "stat", path=TICKET)["tags"] == ["train"], "the tag")
            phone.call_session("POST", "window", {"handle": first_tab})
            phone.call_session("DELETE", "window")
            phone.call_session("POST", "window", second_tab)
            wait_for_convergence(nas, desktop, laptop)
            nas.kill_process()
            # Only some navigations interrupt a transaction.
            for _ in range(5):
                phone.load_page()
                wait_for_member(phone, "desktop", "laptop")
                phone.select_entry(TICKET)
        phone.proxy.bytes_per_second = None
        phone.select_entry(TICKET)
        phone.append_to_note(" 12A")
        phone.wait_for_delivery()
        wait_for_convergence(desktop, laptop)
        entry = desktop.stat_path(TICKET)
        if (entry["attributes"].get("note"), entry["conflicts"]) != ("window seat 12A", []):
            return f"the desktop has {entry['attributes']} and the conflicts {entry['conflicts']}"

        phone.open_view("pins")
        phone.wait_for_text("#readiness", "Ready for your trip")
        for device in nas, desktop, laptop:
            device.kill_process()
        phone.call_session("POST", "refresh", {})
        phone.wait_for_text("#banner", "Offline")
        if phone.run_script(DIGEST_SCRIPT, video["id"], video["revision"]) != hashlib.sha256(CONTENT).hexdigest():
            return "the stored video has the wrong SHA-256"
        if (text := phone.read_text_preview(TICKET)) != "seat 12A":
            return f"the offline preview shows {text!r}"
        return None


run_phone_case(find_violation)
