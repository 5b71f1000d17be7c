"""A phone with full storage works offline again once a pin is removed, as its message says (PHO1, PHO6).

Trigger: 30 MB are pinned, and the browser's quota shrinks to 20 MB. The next sync fails, so the page deletes its tree
and says "Remove a pin or free some space". The pin is removed, but its files are never deleted, and so no tree is ever
stored again. --control removes the pin before the sync that would fail.
Cause (inferred): `updatePins` in web/offline/background.js returns at once without a manifest, and only its plan
deletes the files of removed pins. `syncTree` cannot store a manifest until they are deleted.
"""
# Expected failure: with no pin left, the page uses

import os

from household import start_household, wait_until
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case, start_phone, write_files

QUOTA_BYTES = 20_000_000
NAMES = ["new.txt", "trip"]
LIST_SCRIPT = PAGE_SCRIPT + """
return modules["core/api.js"].getJson("list", { path: "/Devices/nas/disk" }).then(
  ({ entries }) => entries.map(({ name }) => name), ({ message }) => message);
"""


def list_names(phone: Phone) -> list[str] | str:
    return phone.run_script(LIST_SCRIPT)


def measure_usage(phone: Phone) -> int:
    return phone.run_script("return (await navigator.storage.estimate()).usage")


def remove_pin(phone: Phone) -> None:
    phone.click_element("main button", "Unpin")
    phone.wait_for_text("#readiness", "Nothing is pinned yet")


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {f"trip/{index}.bin": os.urandom(10_000_000 + index) for index in range(3)})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.pin_directory("/Devices/nas/disk/trip")
            phone.wait_for_text("#readiness", "Ready for your trip")
            if IS_CONTROL:
                remove_pin(phone)
                require_condition(lambda: measure_usage(phone) < QUOTA_BYTES, "the deletion of the files")
            phone.restart_with_quota(QUOTA_BYTES)
            phone.open_view("pins")
            write_files(root / "disk", {"new.txt": "new"})
            nas.rescan_volumes()
            if not IS_CONTROL:
                wait_until(lambda: "Remove a pin" in phone.get_text("#phone-storage"), 20)
                remove_pin(phone)
            phone.restart_with_quota(QUOTA_BYTES)
            phone.open_view("pins")
            wait_until(lambda: "was saved" in phone.get_text("#phone-storage") and list_names(phone) == NAMES, 40)
            message = phone.get_text("#phone-storage")[:126]
            phone.proxy.set_connected(False)
            if not wait_until(lambda: list_names(phone) == NAMES, 10):
                return (f"with no pin left, the page uses {measure_usage(phone) / 1e6:.0f} MB, says {message!r}, and"
                        f" lists {list_names(phone)!r} offline; expected {NAMES}")
            return None


run_phone_case(find_violation)
