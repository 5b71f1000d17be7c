"""A phone that is paired under a local name syncs and reads at the NAS's public name when away (docs/guides/away.md).

Trigger: the local name stops resolving. --control omits that.
"""

import contextlib

from household import start_household
from member_support import read_json, read_members
from phone_support import HOST_NAME, IS_CONTROL, Phone, find_free_port, require_condition, run_phone_case, write_files

PUBLIC_NAME = "home.example"
TICKET = "/Devices/nas/disk/ticket.txt"


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"ticket.txt": "seat 12A"})
        nas.add_volume(root / "disk")
        port = find_free_port()
        nas.call_api("PUT", "lan", {"listen": f"127.0.0.1:{port}", "names": [HOST_NAME, PUBLIC_NAME]})
        with contextlib.closing(Phone(root / "phone", nas, port)) as phone:
            phone.host_rules.insert(0, f"MAP {PUBLIC_NAME} 127.0.0.1")
            phone.start_browser()
            phone.pair_with_device()
            require_condition(lambda: read_members(phone), "the public name")
            if not IS_CONTROL:
                phone.host_rules = [rule for rule in phone.host_rules if HOST_NAME not in rule]
            phone.restart_browser()
            nas.edit_entry(TICKET, add_tags=["train"])
            require_condition(lambda: read_json(phone, "stat", path=TICKET)["tags"] == ["train"], "the tag")
            if (text := phone.read_text_preview(TICKET)) != "seat 12A":
                return f"the preview shows {text!r}"
            nas.run_cli("lan", "revoke", "phone")
            phone.wait_for_text("#banner", "signed out")
            return None


run_phone_case(find_violation)
