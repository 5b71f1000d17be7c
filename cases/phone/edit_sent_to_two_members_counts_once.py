"""An edit that two unsynced members apply never hides its correction, also while only the stale member answers.

Trigger: the NAS stops syncing and applies a note, but its response is lost. The page is frozen, and corrects the note
through another member. --control loses no response.
Cause: each member gave the edit its own timestamp.
"""

import signal
import time

from household import wait_for_convergence
from member_support import NOTE_SCRIPT, PAGE_SCRIPT, TICKET, read_json, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, list_descendants, require_condition, run_phone_case, send_signal

DROP_RESPONSES_SCRIPT = """
const send = fetch;
let isDropping = false;
window.fetch = async (url, options) => {
  isDropping ||= url.includes("offline/edits");
  const response = await send(url, options);
  if (isDropping && url.startsWith("v1/")) throw new TypeError("the response is lost");
  return response;
};
"""


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, desktop, laptop):
        require_condition(lambda: read_json(phone, "search", rule="ticket")["total_count"] == 1, "the ticket")
        if not IS_CONTROL:
            nas.call_api("POST", "sync/pause")
            phone.run_script(DROP_RESPONSES_SCRIPT)
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "typo")
        require_condition(lambda: nas.stat_path(TICKET)["attributes"].get("note") == "typo", "the NAS's note")
        process_ids = list_descendants(phone.browser_process_id)
        send_signal(process_ids, signal.SIGSTOP)
        phone.proxy.set_connected(IS_CONTROL)
        time.sleep(6)  # Longer than the timeout of a status request.
        send_signal(process_ids, signal.SIGCONT)
        phone.call_session("POST", "refresh", {})
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "corrected")
        phone.wait_for_delivery()
        wait_for_convergence(desktop, laptop)

        if not IS_CONTROL:
            desktop.kill_process()
            laptop.kill_process()
            phone.proxy.set_connected(True)
            wait_for_member(phone, "nas")
            if (note := read_json(phone, "stat", path=TICKET)["attributes"].get("note")) != "corrected":
                return f"with only the stale NAS, the page shows the note {note!r}"
            desktop.start_process()
            nas.call_api("POST", "sync/resume")
        wait_for_convergence(nas, desktop)
        for entry in nas.stat_path(TICKET), desktop.stat_path(TICKET):
            if (entry["attributes"].get("note"), entry["conflicts"]) != ("corrected", []):
                return f"a member has {entry['attributes']} and the conflicts {entry['conflicts']}"
        return None


run_phone_case(find_violation)
