"""A phone whose storage has just become full still stores an offline edit, and it survives a kill of the browser.

Trigger: the origin's quota equals its usage. --control leaves 100 MB free.
Cause: the tree and the pins could take the last byte of the quota.
"""

from household import start_household, wait_until
from member_support import NOTE_SCRIPT, PAGE_SCRIPT
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case, start_phone, write_files

PATH = "/Devices/nas/disk/a.txt"
NOTE = "0123456789" * 100


def measure_usage(phone: Phone) -> int | None:
    """Returns None if Chromium omits the database, as it can just after a start."""
    phone.restart_browser()
    phone.read_store("state", "owner")
    estimate = phone.run_script("return navigator.storage.estimate()")
    return estimate["usage"] if "indexedDB" in estimate["usageDetails"] else None


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"a.txt": "a"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            used_bytes = require_condition(lambda: measure_usage(phone), "a usage that includes the database", 180)
            phone.restart_with_quota(used_bytes + (100_000_000 if IS_CONTROL else 0))
            phone.wait_for_text("#banner", "Offline")
            try:
                for index in range(20):
                    phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, PATH, f"{index} {NOTE}")
            except RuntimeError as error:
                return f"edit {index} was refused: {' '.join(str(error).split())}"
            phone.kill_browser()
            phone.restart_browser()
            phone.connect_network()
            if not wait_until(lambda: nas.stat_path(PATH)["attributes"].get("note") == f"19 {NOTE}"):
                return "the confirmed note is lost"
            return None


run_phone_case(find_violation)
