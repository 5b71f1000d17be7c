"""The files of an unchanged portable drive keep their IDs when it moves between two hosts that have synced.

Trigger: once, a directory that only the first host has scanned is renamed before the second host scans it. Cause:
each host keeps a baseline that maps the directory's inode to its own record. EntryMatcher.matchKnownName takes the
other host's live record for a replaced one, MoveDetector.findSource revives the deleted record, and
ReplacementResolver deletes the live subtree, at every change of host. --control: both hosts scan the directory
before it is renamed.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: of 5 changes of host; its previous ID returned

from disk_support import IS_CONTROL, run_case, start_household, wait_for_convergence, write_file


def find_violation():
    with start_household("laptop", "desktop") as (root, laptop, desktop):
        drive = root / "detached"
        write_file(drive / "readme.txt")

        def scan_drive(host, is_new_host=False):
            mount_point = drive.rename(root / f"{host.name}-usb")
            if is_new_host:
                host.call_api("POST", "volumes", {"path": str(mount_point), "name": "Travel", "portable": True})
            host.rescan_volumes()
            wait_for_convergence(laptop, desktop)
            mount_point.rename(drive)
            host.rescan_volumes()

        scan_drive(laptop, is_new_host=True)
        scan_drive(desktop, is_new_host=True)
        write_file(drive / "New folder/beach.jpg")
        scan_drive(laptop)
        if IS_CONTROL:
            scan_drive(desktop)
        (drive / "New folder").rename(drive / "Crete")

        ids, old_id_statuses = [], []
        for host in (desktop, laptop) * 3:
            scan_drive(host)
            if ids:
                old_id_statuses.append(host.send_request("GET", "stat", id=ids[-1])[0])
            ids.append(host.get_id("/Devices/Travel/Crete/beach.jpg"))
        change_count = sum(previous != current for previous, current in zip(ids, ids[1:]))
        if change_count:
            return (
                f"an untouched file changed its ID at {change_count} of 5 "
                f"changes of host; its previous ID returned {old_id_statuses}"
            )


run_case(find_violation)
