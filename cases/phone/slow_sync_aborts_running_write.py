"""A change of a folder that the paired device saves and confirms is not reported as failed (PHO5).

Trigger: the NAS answers its status, but a sync is silent while the page waits for the answer to the change. The browser
holds both. --control does not hold the sync.
Cause: after 0.8 s of silence web/offline/sync-member.js selects another member, which aborts every open request.
"""

from household import wait_until
from member_support import PAGE_SCRIPT, start_members
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case

WRITE_SCRIPT = """
const send = fetch;
window.slowWrite = {};
window.fetch = async (url, options) => {
  const response = await send(url, options);
  if (/^v1.folders/.test(url) && options.method === "PUT") {
    await new Promise((resolve) => (slowWrite.release = resolve));
    options.signal.throwIfAborted();
  }
  return response;
};
modules["core/api.js"].sendJson("PUT", "folders", { path: "/Trip" }, { rule: "name:ticket*" })
  .then(() => "saved", String)
  .then((result) => (slowWrite.result = result));
"""


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, _, _):
        member_script = PAGE_SCRIPT + "return modules['core/api.js'].getMemberPath()"
        require_condition(lambda: phone.run_script(member_script) == "", "the NAS as the selected member")
        if not IS_CONTROL:
            phone.send_devtools_command("Fetch.enable", patterns=[{"urlPattern": f"{phone.page_url}v1/offline/delta"}])
        phone.run_script(PAGE_SCRIPT + WRITE_SCRIPT)
        require_condition(lambda: phone.run_script("return 'release' in slowWrite"), "the NAS's answer")
        wait_until(lambda: IS_CONTROL or phone.run_script(member_script))
        phone.run_script("slowWrite.release()")
        phone.send_devtools_command("Fetch.disable")
        result = require_condition(lambda: phone.run_script("return slowWrite.result"), "the result of the change")
        nas.stat_path("/Trip")
        return None if result == "saved" else f"the change failed with {result!r} although the NAS has saved it"


run_phone_case(find_violation)
