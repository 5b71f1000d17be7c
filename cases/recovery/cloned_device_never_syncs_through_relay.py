"""Two running copies of a state directory both sync, and `status` warns (REP2, P4).

Trigger: a laptop's state directory is copied to another computer, as by a migration tool. The original stays at home,
and the copy is away, where it needs the relay. `--control` runs the copy at home too.

Cause (confirmed by the logs): Registry.addDevice keeps one registration for each device ID, and RelayClient renews at
once one that was over 2 s old. The original thus evicts the copy within about 40 ms of each attempt, before
RelayedLinkPolicy dials. The copy acknowledges edits that never leave it, and no device warns.
"""
# Expected failure: expected the copy's note on the NAS within 60 s

import shutil
import time

from away_support import Internet, Relay, add_relays, create_namespace, share_file, wait_for_registrations
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case

CONVERGENCE_TIMEOUT_S = 60


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    add_relays([Relay(internet, 443)], nas)
    laptop = internet.home.start_device("laptop", nas)
    path, _ = share_file(fixture.root, nas, 1000, laptop)
    laptop.process.terminate()
    laptop.process.wait()
    host = create_namespace(fixture)
    (internet.home if IS_CONTROL else internet.hotel).attach_host(host)
    copy = fixture.create_device("copy", namespace=host)
    shutil.copytree(laptop.home, copy.home)
    laptop.start_process()
    wait_for_registrations(laptop, 1)
    time.sleep(3)
    copy.start_process()
    time.sleep(5)

    copy.edit_entry(path, set={"note": "written on the copy"})
    if not wait_until(lambda: nas.stat_path(path)["attributes"].get("note"), CONVERGENCE_TIMEOUT_S):
        warning_count = sum("two copies" in device.run_cli("status").stdout for device in (nas, laptop, copy))
        return (
            f"expected the copy's note on the NAS within {CONVERGENCE_TIMEOUT_S} s; got no note, and a warning about"
            f" two copies on {warning_count} of 3 devices"
        )
    return None


run_case(find_violation)
