"""While the paired computer is off, a phone syncs, edits, reads and pins through another member, until it is revoked.

Trigger: the NAS stops answering, with two tabs open; then the browser is killed, and the laptop. --control omits that.
Cause: the page called only the device that had paired it.
"""

import os
import signal
import time

from household import wait_for_convergence
from member_support import PAGE_SCRIPT, TICKET, VOLUME, read_json, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case, write_files

FRAME_SCRIPT = """
const frame = document.createElement("iframe");
frame.src = modules["core/api.js"].buildUrl("content", { id: arguments[0] });
await new Promise((resolve) => { frame.onload = resolve; document.body.append(frame); });
return [await (await fetch(frame.src)).text(), frame.contentDocument === null];
"""


def find_violation() -> str | None:
    with start_members(Phone) as (root, phone, nas, desktop, laptop):
        first_tab = phone.call_session("GET", "window")
        phone.call_session("POST", "window", phone.call_session("POST", "window/new", {"type": "window"}))
        phone.load_page()
        if not IS_CONTROL:
            nas.process.send_signal(signal.SIGSTOP)
        start_time = time.time()
        desktop.edit_entry(TICKET, add_tags=["train"])
        require_condition(lambda: read_json(phone, "stat", path=TICKET)["tags"] == ["train"], "the desktop's tag")
        print(f"the tag arrived {time.time() - start_time:.1f} s after the NAS stopped")
        phone.select_entry(TICKET)
        phone.append_to_note("window")
        phone.call_session("POST", "window", {"handle": first_tab})
        phone.select_entry(TICKET)
        phone.wait_for_text("#note", "window")
        phone.append_to_note(" seat")
        phone.wait_for_delivery()

        if not IS_CONTROL:
            os.kill(phone.browser_process_id, signal.SIGKILL)
            wait_for_convergence(desktop, laptop)
            desktop.process.send_signal(signal.SIGSTOP)
            phone.restart_browser()
            wait_for_member(phone, "laptop")
            desktop.process.send_signal(signal.SIGCONT)
            laptop.kill_process()
            wait_for_member(phone, "desktop")
        entry = desktop.stat_path(TICKET)
        if (entry["attributes"].get("note"), entry["conflicts"]) != ("window seat", []):
            return f"the desktop has {entry['attributes']} and the conflicts {entry['conflicts']}"
        if (text := phone.read_text_preview(TICKET)) != "seat 12A":
            return f"the preview shows {text!r}"
        result = phone.run_script(PAGE_SCRIPT + FRAME_SCRIPT, desktop.stat_path(f"{VOLUME}/page.html")["id"])
        if result != ["<script>document.title=1</script>", True]:
            return f"an HTML file has the text and the sandbox {result}"
        phone.send_devtools_command("Browser.setDownloadBehavior", behavior="allow", downloadPath=str(root / "saved"))
        phone.run_script(PAGE_SCRIPT + "await modules['preview/content.js'].downloadFile(arguments[0])", entry)
        saved_file = root / "saved/ticket.txt"
        require_condition(lambda: saved_file.exists() and saved_file.read_text() == "seat 12A", "the download")
        write_files(root / "disk", {"trip/hotel.txt": "room 7"})
        desktop.rescan_volumes()
        phone.load_page()
        phone.pin_directory(f"{VOLUME}/trip")
        phone.wait_for_text(".pin", "2 files")
        phone.wait_for_text("#readiness", "Ready for your trip")

        output = desktop.run_cli("lan", "revoke", "phone").stdout
        if not IS_CONTROL and "it can use: laptop, nas" not in output:
            return f"lan revoke printed {output!r}"
        phone.wait_for_text("#banner", "signed out")
        require_condition(lambda: not phone.read_file_keys() and not phone.read_store("chunks"), "the deletion")
        return None


run_phone_case(find_violation)
