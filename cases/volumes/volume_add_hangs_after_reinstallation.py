"""The documented steps of a reinstallation hang: `volume add` never returns, and prints nothing, while it waits.

Promise: "Join, add the same volumes, and retire `NAME-old`" (docs/operations.md); a command ends with a documented
exit status and a one-line error (docs/cli.md, CLI1).
Trigger: the laptop scanned one file after its last sync, and is then reinstalled. The volume waits for the retirement
of laptop-old, which is the step after the command that waits for it. A drive from a host that has not heard of this
device makes the command hang in the same way.
Cause (inferred from the code): the loop in VolumeCommand.addVolume ends only with a last_scan or when isStopped, whose
list of states lacks `waiting`.
--control lets the laptop sync that file first.
"""
# Expected failure: expected volume add of three files to exit

import subprocess

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import get_volume, write_files

TIMEOUT_S = 45


def find_violation():
    with Household() as household:
        nas, former_laptop = household.add_devices("nas", "laptop")
        documents = household.create_files("documents", 2)
        former_laptop.add_volume(documents)
        wait_for_convergence(nas, former_laptop)
        if not IS_CONTROL:
            former_laptop.call_api("POST", "sync/pause")
        write_files(documents, "last.txt")
        former_laptop.rescan_volumes()
        if IS_CONTROL:
            wait_for_convergence(nas, former_laptop)
        former_laptop.stop_process()
        wait_until(lambda: not nas.get_status()["peers"][0]["connected"])
        laptop = household.add_device("reinstalled", nas, "laptop")
        try:
            laptop.run_cli("volume", "add", documents, "--name", "documents", check=False, timeout_s=TIMEOUT_S)
        except subprocess.TimeoutExpired as timeout:
            output = (timeout.stdout or b"") + (timeout.stderr or b"")
            return (
                f"expected volume add of three files to exit, got no exit within {TIMEOUT_S} s and the output"
                f" {output}; the volume is {get_volume(laptop, 'documents')['state']}"
            )
        laptop.run_cli("device", "retire", "laptop-old")
        if not wait_until(lambda: laptop.find_entry("/Devices/laptop/documents/last.txt"), 30):
            return "expected last.txt within 30 s of the documented steps, got no entry"


run_case(find_violation)
