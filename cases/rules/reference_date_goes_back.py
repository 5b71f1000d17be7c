"""A client never sees a folder go back to an older state. A wrong clock affects no other record.

Household.computeReferenceDate takes the second-latest date that active devices publish now, and keeps no lower
bound. 1. With correct clocks: the tablet was last on 60 days ago. Retiring the old desktop sets the date back by 60
days. 2. In a household of two, the NAS boots in 1970 and publishes that date, which becomes the laptop's reference
date. Either way, files that had left `modified:past-14d` return, and `modified:yesterday` loses its files.
`--control` omits both triggers.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""

import os
import time

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

DAY_S = 86_400
EXPECTED_FOLDERS = {"/Recent": ["yesterday.txt"], "/Yesterday": ["yesterday.txt"]}


def find_violation(fixture):
    os.environ["TZ"] = "UTC"
    laptop = fixture.start_device("laptop")
    tablet = fixture.start_device("tablet", laptop, clock_offset_s=-60 * DAY_S)
    time.sleep(5)
    wait_for_convergence(laptop, tablet)
    tablet.kill_process()
    desktop = fixture.start_device("desktop", laptop)
    volume = fixture.root / "documents"
    volume.mkdir()
    for name, age_days in (("yesterday.txt", 1), ("last_month.txt", 40), ("ancient.txt", 4000)):
        (volume / name).write_text(name)
        os.utime(volume / name, (time.time() - age_days * DAY_S,) * 2)
    laptop.add_volume(volume)
    laptop.call_api("PUT", "folders", {"rule": "modified:past-14d"}, path="/Recent")
    laptop.call_api("PUT", "folders", {"rule": "modified:yesterday"}, path="/Yesterday")
    violations = []

    def list_folders():
        return {path: laptop.list_names(path) for path in EXPECTED_FOLDERS}

    def check_trigger(description, run_trigger):
        if not wait_until(lambda: list_folders() == EXPECTED_FOLDERS):
            raise RuntimeError(f"before {description} the folders are {list_folders()}, expected {EXPECTED_FOLDERS}")
        if not IS_CONTROL:
            run_trigger()
        if wait_until(lambda: list_folders() != EXPECTED_FOLDERS, 10):
            violations.append(
                f"after {description} reference_date is "
                f"{laptop.get_status()['reference_date']} and the laptop lists {list_folders()}"
            )

    def restart_nas_in_1970():
        nas.kill_process()
        nas.set_clock_offset(60 - time.time())
        nas.start_process()

    desktop_retirement = ("device", "retire", "desktop")
    check_trigger("the retirement", lambda: laptop.run_cli(*desktop_retirement))
    desktop.kill_process()
    nas = fixture.start_device("nas", laptop)
    laptop.run_cli(*desktop_retirement)
    laptop.run_cli("device", "retire", "tablet")
    check_trigger("the NAS's start in 1970", restart_nas_in_1970)
    return "; ".join(violations)


run_case(find_violation)
