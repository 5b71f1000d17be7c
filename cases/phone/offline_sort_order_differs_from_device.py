"""Entries sort by key and then by ID, and the stored tree is the device's.

Cause: EntryColumns.getModifiedSeconds drops the milliseconds, and packed-order.js breaks ties by the position in
the name order instead of the ID. --control puts the mtimes in different seconds.

Found by: the independent test of phones and access, on bf24f69.
"""

# Expected failure: one snapshot sorted by mtime is

import os
import time

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

VOLUME_PATH = "/Devices/nas/disk"


def read_sorted_names(phone):
    phone.restart_browser(f"#/files?path={VOLUME_PATH}")
    phone.wait_for_text(".entry-name", "a.txt")
    phone.type_keys("main select", "Modified")
    time.sleep(3)
    return phone.get_texts(".entry-name")


def find_violation():
    with start_household("nas") as (root, nas):
        for index, name in enumerate(["b.txt", "c.txt", "a.txt"]):
            write_files(root / "disk", {name: "x" * (index + 1)})
            os.utime(root / "disk" / name, (1_600_000_000 + index * (10 if IS_CONTROL else 0.25),) * 2)
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            online_names = read_sorted_names(phone)
            phone.disconnect_network()
            offline_names = read_sorted_names(phone)
            if offline_names != online_names:
                return f"one snapshot sorted by mtime is {online_names} online and {offline_names} offline"


run_phone_case(find_violation)
