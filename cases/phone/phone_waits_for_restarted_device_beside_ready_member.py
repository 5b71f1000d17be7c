"""While its paired device does not answer a sync, a phone syncs through another member (PHO5, P4). It returns to the
paired device once that answers, without abandoning a running sync.

Trigger: the NAS answers the status but no delta, as while it evaluates its rules after a start. The browser holds
those requests, so the case does not depend on the machine's speed. --control holds none.
Cause: web/offline/member-selection.js considered only the answer to `lan/members`, and changed the member at any time.
"""

# Needs idle cores: the phone has 10 s.

import time

from household import wait_until
from member_support import PAGE_SCRIPT, SELECTION_SETTLE_S, VOLUME, start_members
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case, write_files

# Passes the next response of another member on byte by byte, until `slowSync.isReleased`.
SLOW_SYNC_SCRIPT = """
const send = fetch;
window.slowSync = {};
window.fetch = async (url, options) => {
  if (!/^members.*offline.delta$/.test(url)) return send(url, options);
  window.fetch = send;
  const response = await send(url, options);
  let bytes = new Uint8Array(await response.arrayBuffer());
  slowSync.isRunning = true;
  const pull = async (controller) => {
    await new Promise((resolve) => setTimeout(resolve, 100));
    slowSync.wasAborted = options.signal.aborted;
    const length = slowSync.isReleased || slowSync.wasAborted ? bytes.length : 1;
    controller.enqueue(bytes.slice(0, length));
    if ((bytes = bytes.subarray(length)).length === 0) controller.close();
  };
  return new Response(new ReadableStream({ pull }), response);
};
"""
MEMBER_SCRIPT = PAGE_SCRIPT + "return modules['core/api.js'].getMemberPath()"


def find_violation() -> str | None:
    with start_members(Phone) as (root, phone, _, desktop, _):
        phone.stop_browser()
        write_files(root / "disk", {"first.txt": "first"})
        desktop.rescan_volumes()
        phone.start_browser()
        if not IS_CONTROL:
            phone.send_devtools_command("Fetch.enable", patterns=[{"urlPattern": f"{phone.page_url}v1/offline/delta"}])
        phone.load_page(f"#/files?path={VOLUME}")
        if not wait_until(lambda: "first.txt" in phone.get_text(".entry"), 10):
            return "the phone lacks the desktop's new file after 10 s; expected it through another member"
        if IS_CONTROL:
            return None

        phone.run_script(SLOW_SYNC_SCRIPT)
        write_files(root / "disk", {"second.txt": "second"})
        desktop.rescan_volumes()
        require_condition(lambda: phone.run_script("return slowSync.isRunning"), "the slow sync")
        phone.send_devtools_command("Fetch.disable")
        time.sleep(SELECTION_SETTLE_S)
        if phone.run_script("slowSync.isReleased = true; return slowSync.wasAborted"):
            return "the phone abandoned a running sync when the NAS answered again"
        phone.wait_for_text(".entry", "second.txt")
        if not wait_until(lambda: phone.run_script(MEMBER_SCRIPT) == ""):
            return f"the phone still uses {phone.run_script(MEMBER_SCRIPT)}; expected the NAS, which answers again"
        return None


run_phone_case(find_violation)
