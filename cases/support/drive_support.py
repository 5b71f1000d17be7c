"""A portable drive that is carried between two devices of a network_support.Fixture."""

import contextlib

from household import wait_for_convergence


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

    def add_to_hosts(self, first, second):
        """Adds the volume on both devices, then disconnects them."""
        for device in first, second:
            with self.attach_to(device) as mount_point:
                device.call_api("POST", "volumes", {"path": str(mount_point), "name": "travel", "portable": True})
                device.rescan_volumes()
            wait_for_convergence(first, second)
        first.call_api("POST", "sync/pause")
