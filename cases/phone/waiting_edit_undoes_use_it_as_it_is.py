"""After "Use it as it is", a phone takes the household's tree and follows it again (docs/phones.md; PHO5, P4).

Trigger: the NAS is lost with a tag that only it and the phone have. An edit of the phone depends on that tag, so it is
sent every 3 s and refused after 1.5 s. The button is pressed during one such request, as about half of all presses are.
The phone stays "catching up", and gets no change of the household. --control makes no edit.
Cause (confirmed): `acceptOlderTree` in web/offline/tree-sync.js clears the session. `sendToDevice` in web/core/api.js
then stores the token of the refused write unconditionally, and that token covers the session that was just waived.
"""
# Expected failure: 30 s after the choice, the phone has the tags
# Attempts: 8

import time

from household import wait_for_convergence, wait_until
from member_support import TICKET, read_json, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case
from phones_support import accept_older_tree, edit_on_phone


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, desktop, laptop):
        def read_tags() -> list[str]:
            return read_json(phone, "stat", path=TICKET)["tags"]

        nas.call_api("POST", "sync/pause")
        nas.edit_entry(TICKET, add_tags=["lost"])
        require_condition(lambda: "lost" in read_tags(), "the tag on the phone")
        nas.kill_process()
        wait_for_member(phone, "desktop", "laptop")
        if not IS_CONTROL:
            edit_on_phone(phone, TICKET, remove_tags=["lost"])
        accept_older_tree(phone, 2200)
        time.sleep(5)
        desktop.edit_entry(TICKET, add_tags=["later"])
        wait_for_convergence(desktop, laptop)
        if not wait_until(lambda: "later" in read_tags(), 30):
            return (f"30 s after the choice, the phone has the tags {read_tags()}, expected ['later'];"
                    f" its banner is {phone.get_text('#banner')[:40]!r}")
        return None


run_phone_case(find_violation)
