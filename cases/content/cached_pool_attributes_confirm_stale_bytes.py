"""An owner does not confirm a version from the attributes that its kernel has cached.

A file of a mergerfs pool is rewritten on its branch. With `--splice` the pool is read-only and the rewrite happens
during a download. `--control` writes through the pool, or with `--splice` disables the attribute cache.
"""

import http.client
import sys
import urllib.request

from disk_support import IS_CONTROL, create_drive, enter_mount_namespace, mount_file_system, run_case, start_household
from household import wait_for_convergence

IS_SPLICE = "--splice" in sys.argv
FILE_PATH = "/Devices/nas/pool/ledger.db"
FILE_SIZE = 64 << 20 if IS_SPLICE else 5000


def rewrite_file(path):
    with open(path, "r+b") as file:
        file.write(b"new")
        file.seek(FILE_SIZE - 3)
        file.write(b"new")


def find_splice(device, branch_file):
    request = urllib.request.Request(f"{device.api['url']}/v1/content?path={FILE_PATH}",
                                     headers={"Authorization": f"Bearer {device.api['token']}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        start = response.read(3)
        rewrite_file(branch_file)
        try:
            end = response.read()[-3:]
        except http.client.IncompleteRead:
            return None
    return start != end and f"a complete response starts with {start} and ends with {end}"


def find_violation():
    options = f"minfreespace=1M,cache.entry=120,cache.attr={0 if IS_SPLICE and IS_CONTROL else 120}"
    options += ",ro" if IS_SPLICE else ""
    with (start_household("nas", "laptop") as (root, nas, laptop), create_drive(root / "disk") as disk,
          mount_file_system(root / "pool", "-t", "fuse.mergerfs", "-o", options, disk) as pool):
        (disk / "ledger.db").write_bytes(b"old" + b"." * (FILE_SIZE - 6) + b"old")
        nas.add_volume(pool)
        wait_for_convergence(nas, laptop)
        if IS_SPLICE:
            return find_splice(nas, disk / "ledger.db")
        for _ in range(2):
            laptop.send_request("GET", "content", path=FILE_PATH)
        rewrite_file((pool if IS_CONTROL else disk) / "ledger.db")
        status, content = laptop.send_request("GET", "content", path=FILE_PATH)
        if status == 200 and content != (disk / "ledger.db").read_bytes():
            return f"with the owner connected, a read after the rewrite returns 200 and {content[:3]}"


enter_mount_namespace()
run_case(find_violation)
