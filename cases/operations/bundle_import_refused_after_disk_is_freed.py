"""Freeing space needs no restart.

One edit fails on the full disk of a device with no network, and the user frees the space. "bundle import" is still
refused with the old "No space left on device". Cause: BundleService.requireWritableStore tests
Replica.getStorageError, which only a later successful commit clears, and nothing retries. Mounts a tmpfs in a
private mount namespace. --control makes one successful edit before the import.

Found by: the independent test of the operator's tools, on bf24f69.
"""

# Expected failure: MiB were freed

import contextlib
import os
import shutil
import subprocess
import sys
import time

from household import wait_for_convergence
from operator_support import IS_CONTROL, Household, run_case

RETRY_COUNT = 7
RETRY_INTERVAL_S = 10


def find_violation():
    if "--in-namespace" not in sys.argv:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--mount",
                *(["--map-root-user"] if os.geteuid() else []),
                sys.executable,
                *sys.argv,
                "--in-namespace",
            ],
        )
    with Household() as household:
        disk, bundle = household.root / "disk", household.root / "home.bundle"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk], check=True)
        household.callback(subprocess.run, ["umount", disk])
        desktop, cabin = household.add_devices("desktop", "cabin")
        cabin.stop_process()
        cabin.home = shutil.copytree(cabin.home, disk / "home")
        cabin.start_process()
        time.sleep(3)
        wait_for_convergence(desktop, cabin)
        desktop.run_cli("sync", "pause")
        desktop.run_cli("folder", "create", "/Album")
        desktop.run_cli("bundle", "export", bundle)

        with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        if all(
            cabin.send_request("PUT", "folders", {"rule": ""}, path=f"/Folder {index}")[0] == 200
            for index in range(1000)
        ):
            raise RuntimeError("no write failed on the full disk")
        (disk / "filler").unlink()

        if IS_CONTROL:
            cabin.run_cli("folder", "create", "/After freeing")
        for _ in range(RETRY_COUNT):
            time.sleep(RETRY_INTERVAL_S)
            result = cabin.run_cli("bundle", "import", bundle, check=False)
            if result.returncode == 0:
                return None
        return (
            f"{RETRY_COUNT * RETRY_INTERVAL_S} s after "
            f"{shutil.disk_usage(disk).free >> 20} MiB were freed: {result.stderr.strip()}"
        )


run_case(find_violation)
