"""A portable drive that is carried between two devices of a network_support.Fixture."""

import contextlib
import subprocess

from disk_support import mount_file_system
from household import wait_for_convergence, wait_until
from network_support import enter_private_mount_namespace, run_command


def mount_exfat_image(fixture):
    """Returns the mount point of a new exFAT image. Only devices that start afterwards see it."""
    enter_private_mount_namespace()
    image = fixture.root / "exfat.img"
    run_command("truncate", "--size=32M", image)
    run_command("mkfs.exfat", image)
    loop_device = run_command("losetup", "--find", "--show", image).strip()
    fixture.callback(subprocess.run, ["losetup", "--detach", loop_device])
    return fixture.enter_context(mount_file_system(fixture.root / "disk", "-t", "exfat-fuse", loop_device))


class PortableDrive:
    """The volume "travel": a directory that is renamed to a path of each host while it is attached there."""

    def __init__(self, root):
        self.path = root / "drive"
        self.path.mkdir()
        (self.path / "first").write_text("first")

    @contextlib.contextmanager
    def attach_to(self, device):
        mount_point = self.path.rename(self.path.with_name(f"drive-at-{device.name}"))
        try:
            yield mount_point
        finally:
            mount_point.rename(self.path)
        device.send_request("POST", "volumes/rescan")

    def scan_on(self, *devices):
        for device in devices:
            with self.attach_to(device):
                device.send_request("POST", "volumes/rescan")

    def compare_on(self, *devices):
        """As scan_on, but the drive stays until each device has hashed its files and written the result to it."""
        for device in devices:
            with self.attach_to(device):
                device.rescan_volumes()
                if not wait_until(lambda: not device.get_status()["comparing"]):
                    raise RuntimeError(f"{device.name} did not finish comparing its files")
                device.rescan_volumes()

    def add_to_hosts(self, first, second):
        """Adds the volume on both devices, then disconnects them."""
        for device in first, second:
            with self.attach_to(device) as mount_point:
                device.call_api("POST", "volumes", {"path": str(mount_point), "name": "travel", "portable": True})
                device.rescan_volumes()
            wait_for_convergence(first, second)
        first.call_api("POST", "sync/pause")

    def find_rename_violation(self, path, first, second):
        """Tags `path` on `first` while the drive is away, renames the file, reuses `path`, and scans on `second`."""
        first.edit_entry(f"/Devices/travel/{path}", add_tags=["kept"])
        (self.path / path).rename(self.path / "report")
        (self.path / path).write_text("an unrelated file")
        self.compare_on(second, first, second)
        if tags := second.stat_path(f"/Devices/travel/{path}")["tags"]:
            return f"the unrelated file has the tags {tags}"
        if second.stat_path("/Devices/travel/report")["tags"] != ["kept"]:
            return "the renamed file lacks its tag"
