"""On a nearly full state disk, `bundle import` hangs for 10 minutes instead of failing, and blocks `bundle export`.

Promise: on a full disk writes get `storage_failure`; a failing bundle on a drive only warns.
Cause: `BundleService.requireWritableStore` refuses only if an earlier commit has failed. If the import's own commit is
the first to fail, `BundleImport` waits for OPERATION_TIMEOUT while it holds the service's lock. The store needs twice
the bundle's size besides the spooled body, so any free space between one and three times that size triggers it.
--control leaves the disk empty.
Found by: the independent test of the store.
"""
import contextlib
import os
import subprocess
import time

from core_support import create_volume, write_random_notes
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case

TIMEOUT_S = 75


def fill_disk(mount_point, free_byte_count):
    spare_path, filler_path = mount_point / "spare", mount_point / "filler"
    spare_path.write_bytes(bytes(free_byte_count))
    with open(filler_path, "wb") as filler:
        for chunk_size in (8 << 20, 64 << 10, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), filler_path.stat().st_size, chunk_size)
    spare_path.unlink()


def find_violation(fixture):
    file_system, bundle_path = fixture.create_file_system("disk"), fixture.root / "home.bundle"
    nas = fixture.start_device("nas")
    laptop = fixture.start_device("laptop", nas, home=file_system.mount_point / "home")
    file_ids = create_volume(nas, fixture.root / "files", [f"file-{index}" for index in range(500)])
    wait_for_convergence(nas, laptop)
    laptop.call_api("POST", "sync/pause")
    write_random_notes(nas, list(file_ids.values()), 2000)
    nas.run_cli("bundle", "export", bundle_path)
    if not IS_CONTROL:
        fill_disk(file_system.mount_point, 2 * bundle_path.stat().st_size)

    command = ["./hometree", "bundle", "import", bundle_path, "--home", laptop.home]
    importer = subprocess.Popen(command, env=laptop.environment, stdout=subprocess.DEVNULL)
    fixture.callback(importer.kill)
    with contextlib.suppress(subprocess.TimeoutExpired):
        importer.wait(10)
    start = time.monotonic()
    export_status, _ = laptop.send_request("GET", "bundle", timeout_s=TIMEOUT_S)
    if importer.poll() is None:
        return (
            f"bundle import still runs after {10 + time.monotonic() - start:.0f} s, an export got {export_status},"
            f" and status reports {laptop.get_status()['errors']}"
        )


run_case(find_violation)
