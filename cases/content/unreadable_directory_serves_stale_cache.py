"""No cache serves a file that its connected owner is no longer permitted to check.

The NAS runs without root's privileges. Another user makes a directory private and rewrites a file in it. `--control`
omits the chmod.
"""
import os

from disk_support import IS_CONTROL, restart_without_capabilities, run_case, start_household, write_file
from household import wait_for_convergence

FILE_PATH = "/Devices/nas/share/sam/contract.txt"
OTHER_USER_ID = 54321


def find_violation():
    with start_household("nas", "laptop", "tablet") as (root, nas, laptop, tablet):
        restart_without_capabilities(nas, root)
        wait_for_convergence(nas, laptop, tablet)
        file = root / "share" / "sam" / "contract.txt"
        write_file(file, 1000)
        os.chown(file.parent, OTHER_USER_ID, OTHER_USER_ID)
        nas.add_volume(root / "share")
        wait_for_convergence(nas, laptop, tablet)
        laptop.send_request("GET", "content", path=FILE_PATH)
        if not IS_CONTROL:
            file.parent.chmod(0o700)
        write_file(file, 2000)
        nas.rescan_volumes()
        responses = {device.name: device.send_request("GET", "content", path=FILE_PATH) for device in (laptop, tablet)}
        stale_names = [name for name, (status, content) in responses.items() if status == 200 and len(content) != 2000]
        if stale_names:
            return f"with the owner connected, {stale_names} return the previous bytes with 200"


run_case(find_violation)
