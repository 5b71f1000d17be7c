"""A mount of a member's disk adds no copy (A4, COP2).

Trigger: a laptop indexes a share of the NAS, and a file is renamed on the NAS. Until the laptop's hourly rescan, or for
as long as it is away, its record with the old name counts as a confirmed copy on a second device.
Cause (inferred from docs/reports.md): a file on a network mount is shared storage only while another copy has its
present name and mtime.
--control omits the rename.
"""
# Expected failure: expected the only copy on 1 device, and in copies:1

from client_support import require
from disk_support import IS_CONTROL, enter_mount_namespace, run_case, start_household, write_file
from disks_support import mount_share, wait_for_comparisons


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "media/photos/IMG_1.jpg")
        nas.add_volume(root / "media")
        with mount_share(root / "media/photos", root / "share") as share:
            laptop.add_volume(share)
            wait_for_comparisons(nas, laptop)
            report = nas.call_api("GET", "whereis", path="/Devices/nas/media/photos/IMG_1.jpg")
            require(report["device_count"] == 1 and report["other_entries"], f"the share was not recognised: {report}")
            laptop.stop_process()
        name = "IMG_1.jpg" if IS_CONTROL else "wedding.jpg"
        (root / "media/photos/IMG_1.jpg").rename(root / "media/photos" / name)
        wait_for_comparisons(nas)
        path = f"/Devices/nas/media/photos/{name}"
        report = nas.call_api("GET", "whereis", path=path)
        only_copies = nas.search_paths("copies:1 show:copies")
        if report["device_count"] != 1 or path not in only_copies:
            return (
                f"expected the only copy on 1 device, and in copies:1; got {report['match']} copies on"
                f" {report['device_count']} devices, and {only_copies}"
            )


enter_mount_namespace()
run_case(find_violation)
