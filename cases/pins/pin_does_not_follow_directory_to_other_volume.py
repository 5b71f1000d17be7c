"""A pin follows its directory, also to another volume.

Cause: nothing connects the old and the new ID of an unannotated directory, so Pin.findEntry finds no target.
--control moves the directory within its volume.
Found by: the developer of the pins, by reading the code.
"""

import shutil

from client_support import wait_for_ready_pins
from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "inbox/Trip/beach.jpg")
        for name in ("inbox", "archive"):
            write_file(root / name / "2019/other.txt")
            nas.add_volume(root / name)
        wait_for_convergence(nas, laptop)
        laptop.run_cli("pin", "/Devices/nas/inbox/Trip")
        wait_for_ready_pins(laptop)
        new_path = "inbox/2019/Trip" if IS_CONTROL else "archive/2019/Trip"
        if IS_CONTROL:
            (root / "inbox/Trip").rename(root / new_path)
        else:
            shutil.copytree(root / "inbox/Trip", root / new_path)
            shutil.rmtree(root / "inbox/Trip")
        nas.wait_for_comparison()
        wait_for_convergence(nas, laptop)
        if (path := laptop.call_api("GET", "pins")["pins"][0]["path"]) != f"/Devices/nas/{new_path}":
            return f"the pin did not follow its directory to {new_path}, and has the path {path}"


run_case(find_violation)
