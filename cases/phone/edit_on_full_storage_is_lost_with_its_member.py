"""An online edit while IndexedDB is full is refused unsent, or survives a kill of the browser and the loss of a member.

Trigger: the origin's quota is one byte, and the NAS has stopped syncing. After the edit, the browser and the NAS are
killed. --control lets the NAS sync.
Cause: the page confirmed an edit that only localStorage, which Chromium writes seconds later, and one member had.
"""

from household import wait_until
from member_support import PAGE_SCRIPT, TICKET, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case

TAG_SCRIPT = """
const { getJson, sendJson } = modules["core/api.js"];
const { id } = await getJson("stat", { path: arguments[0] });
return sendJson("POST", "edits", {}, { edits: [{ id, add_tags: [arguments[1]], base_revisions: {} }] }).then(
  () => true,
  (error) => (error.name === "QuotaExceededError" ? false : Promise.reject(error)),
);
"""


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, desktop, _):
        phone.restart_with_quota(1)
        wait_for_member(phone, "nas")
        if not phone.run_script(PAGE_SCRIPT + TAG_SCRIPT, TICKET, "first"):
            return "the edit was refused although a second member was connected"
        if not wait_until(lambda: "first" in desktop.stat_path(TICKET)["tags"]):
            return "the first tag has not reached the desktop"
        if not IS_CONTROL:
            nas.call_api("POST", "sync/pause")
            require_condition(lambda: nas.call_api("POST", "sync/check")["connected_peers"] == 0, "the pause")
        is_confirmed = phone.run_script(PAGE_SCRIPT + TAG_SCRIPT, TICKET, "second")
        phone.kill_browser()
        if not is_confirmed:
            return "the refused tag is on the NAS" if "second" in nas.stat_path(TICKET)["tags"] else None
        nas.kill_process()
        phone.restart_browser()
        if not wait_until(lambda: "second" in desktop.stat_path(TICKET)["tags"]):
            return "the confirmed tag is lost"
        return None


run_phone_case(find_violation)
