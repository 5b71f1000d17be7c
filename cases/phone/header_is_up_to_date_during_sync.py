"""The header of a phone does not say "Up to date" while its stored tree lacks a change that the member has reported.

Trigger: the page's requests for a delta fail while the device gets a tag. --control lets them pass.
Cause: the header described only the member.
"""

from household import start_household, wait_until
from member_support import read_json
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

PATH = "/Devices/nas/disk/a.txt"


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"a.txt": "a"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.wait_for_text("#sync-state", "Up to date")
            phone.send_devtools_command("Network.enable")
            phone.send_devtools_command("Network.setBlockedURLs", urls=[] if IS_CONTROL else ["*/offline/delta"])
            nas.edit_entry(PATH, add_tags=["late"])
            if not wait_until(
                lambda: phone.get_text("#sync-state") == "Updating"
                or "late" in read_json(phone, "stat", path=PATH)["tags"]
            ):
                return f"the header is {phone.get_text('#sync-state')!r} although the phone lacks a tag"
            phone.send_devtools_command("Network.setBlockedURLs", urls=[])
            phone.wait_for_text("#sync-state", "Up to date")
            return None if "late" in read_json(phone, "stat", path=PATH)["tags"] else "the phone lacks the tag"


run_phone_case(find_violation)
