"""A phone never shows an older tree than it has shown, unless a person accepts that (docs/phones.md; P3, PHO2).

Trigger: the phone's storage is full, so it has no stored tree. It shows a tag that only the NAS has, and its browser is
killed at once. The NAS is restored. --control closes the browser normally. This is a known issue.
Cause (inferred): without a stored tree, `sendToDevice` in web/core/api.js keeps the session only in `localStorage`,
which Chromium writes to its disk seconds later.
"""
# Expected failure: the phone has gone back to the tags ['old'] unasked

import contextlib
import shutil
import time

from household import wait_for_convergence, wait_until
from member_support import PAGE_SCRIPT, TICKET, read_json, start_members, wait_for_member, wait_for_restarted_nas
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case

TAGS_SCRIPT = PAGE_SCRIPT + """
return modules["core/api.js"].getJson("stat", { path: arguments[0] }).then(({ tags }) => tags, () => null);
"""


def find_violation() -> str | None:
    with start_members(Phone) as (root, phone, nas, desktop, laptop):
        nas.kill_process()
        shutil.copytree(nas.home, root / "backup")
        nas.start_process()
        wait_for_convergence(nas, desktop, laptop)
        phone.restart_with_quota(1)
        desktop.edit_entry(TICKET, add_tags=["old"])
        require_condition(lambda: "old" in read_json(phone, "stat", path=TICKET)["tags"], "the first tag")
        wait_for_restarted_nas(phone)
        nas.call_api("POST", "sync/pause")
        nas.edit_entry(TICKET, add_tags=["shown"])
        # With a quota of 1 byte no IndexedDB write succeeds, so the page may withhold a state that only one member has.
        if not wait_until(lambda: "shown" in (phone.run_script(TAGS_SCRIPT, TICKET) or [])):
            return None
        if not IS_CONTROL:
            phone.kill_browser()
        with contextlib.suppress(RuntimeError):
            phone.stop_browser()
        phone.session_id = None
        nas.kill_process()
        shutil.rmtree(nas.home)
        shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        wait_for_convergence(nas, desktop, laptop)
        phone.restart_with_quota(1)
        wait_for_member(phone, "nas", "desktop", "laptop")
        time.sleep(5)  # The page tries to sync every 3 s.
        tags = phone.run_script(TAGS_SCRIPT, TICKET)
        if tags is not None and "shown" not in tags:
            return f"the phone has gone back to the tags {tags} unasked; expected ['old', 'shown'] or a refusal"
        return None


run_phone_case(find_violation)
