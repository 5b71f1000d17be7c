"""When a retired device's file is matched on another device, its album link and old ID follow to the existing file.

Cause: a retired device's entries are still shown, and Component.findPrimaryRow prefers the member that stores the
annotation, so ListingLoader, DisplayNames and Identities.findDiskEntry select the entry that can never be read
again. --control: the retired device's volume is removed too.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: even after unlink and link, /Finance lists the file of

import shutil

from disk_support import IS_CONTROL, run_case, start_household, wait_for_convergence, wait_until, write_file


def find_violation():
    with start_household("new", "old") as (root, new_laptop, old_laptop):
        write_file(root / "documents/budget.ods")
        old_laptop.add_volume(root / "documents")
        old_laptop.create_album("/Finance", "/Devices/old/documents/budget.ods")
        old_laptop.wait_for_comparison()
        wait_for_convergence(new_laptop, old_laptop)
        old_laptop.stop_process()
        new_laptop.run_cli("device", "retire", "old")
        if IS_CONTROL:
            new_laptop.run_cli("volume", "remove", "old/documents", "--yes")

        (root / "restored").mkdir()
        shutil.copy2(root / "documents/budget.ods", root / "restored")
        new_laptop.add_volume(root / "restored")
        new_laptop.wait_for_comparison()
        assert wait_until(lambda: new_laptop.stat_path("/Devices/new/restored/budget.ods")["links"], 10), (
            "the restored file was not matched"
        )
        write_file(root / "restored/budget.ods")
        new_laptop.wait_for_comparison()
        new_laptop.run_cli("folder", "unlink", "/Finance", "/Finance/budget.ods")
        new_laptop.run_cli("folder", "link", "/Finance", "/Devices/new/restored/budget.ods")

        devices = [entry["device"] for entry in new_laptop.list_entries("/Finance")]
        status, _ = new_laptop.send_request("GET", "content", path="/Finance/budget.ods")
        if devices != ["new"] or status != 200:
            return (
                f"even after unlink and link, /Finance lists the file of "
                f"{devices}, a retired device, and its read returns {status}"
            )


run_case(find_violation)
