"""An offline edit while IndexedDB is full is refused, or survives a kill of the browser.

Trigger: the origin's quota is one byte, and the browser is killed after the edit. --control keeps the quota.
Cause: the page confirmed an edit in localStorage, which Chromium writes to its disk seconds later.
"""

import signal

from household import start_household, wait_until
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, list_descendants, run_phone_case, send_signal, start_phone, write_files

PATH = "/Devices/nas/disk/a.txt"
TAG_SCRIPT = """
const { getJson, sendJson } = modules["core/api.js"];
const { id } = await getJson("stat", { path: arguments[0] });
return sendJson("POST", "edits", {}, { edits: [{ id, add_tags: ["kept"], base_revisions: {} }] }).then(
  () => true,
  (error) => (error.name === "QuotaExceededError" ? false : Promise.reject(error)),
);
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"a.txt": "a"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            # A browser that has written recently does not check the quota again.
            phone.stop_browser()
            phone.start_browser()
            if not IS_CONTROL:
                origin = phone.page_url.partition("/b/")[0]
                phone.send_devtools_command("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=1)
            phone.load_page()
            phone.wait_for_text("#banner", "Offline")
            is_confirmed = phone.run_script(PAGE_SCRIPT + TAG_SCRIPT, PATH)
            send_signal([phone.browser_process_id, *list_descendants(phone.browser_process_id)], signal.SIGKILL)
            phone.restart_browser()
            phone.connect_network()
            if is_confirmed and not wait_until(lambda: nas.stat_path(PATH)["tags"]):
                return "the confirmed tag is lost"
            return None


run_phone_case(find_violation)
