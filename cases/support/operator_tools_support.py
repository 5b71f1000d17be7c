"""Disk images, a carried drive and the previous release, for the cases on the operator's tools."""

import fcntl
import os
import subprocess
from pathlib import Path

from household import wait_until
from network_support import enter_private_mount_namespace, run_command

RELEASE_COMMIT = "54846531"
FORMAT_COMMANDS = {"exfat-fuse": ["mkfs.exfat"], "ext4": ["mkfs.ext4", "-q"]}


def write_files(directory, *relative_paths):
    """Writes a file with a distinct size and content at each of `relative_paths`."""
    for index, relative_path in enumerate(relative_paths):
        path = directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{relative_path} {os.urandom(16 + 8 * index).hex()}\n")


def list_tree(device, path):
    """Returns the sorted relative paths of all entries below `path`."""
    paths = []
    for entry in device.list_entries(path=path):
        paths.append(entry["name"])
        if entry["type"] == "directory":
            paths += [f"{entry['name']}/{child}" for child in list_tree(device, f"{path}/{entry['name']}")]
    return sorted(paths)


def get_volume(device, name):
    return device.call_api("GET", "volumes", volume=name)["volumes"][0]


def build_release():
    """Returns the launcher of version 0.3.0. The first call builds it under target/, which takes about a minute."""
    directory = Path("target", f"release-{RELEASE_COMMIT}").resolve()
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "extraction.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "hometree").exists():
            archive = subprocess.run(["git", "archive", RELEASE_COMMIT], capture_output=True, check=True).stdout
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    run_command(directory / "hometree", "--version")
    return str(directory / "hometree")


class DiskImage:
    """A file system in an image file. Only devices that start after the first image was created see its mounts."""

    def __init__(self, household, name, file_system_type, size="64M"):
        enter_private_mount_namespace()
        self.file_system_type, self.mount_point = file_system_type, None
        image_path = household.root / f"{name}.img"
        run_command("truncate", f"--size={size}", image_path)
        run_command(*FORMAT_COMMANDS[file_system_type], image_path)
        self.loop_device = run_command("losetup", "--find", "--show", image_path).strip()
        household.callback(self.close)

    def mount_at(self, mount_point, *options):
        mount_point.mkdir(parents=True, exist_ok=True)
        run_command("mount", "-t", self.file_system_type, *options, self.loop_device, mount_point)
        self.mount_point = mount_point
        return mount_point

    def unmount_image(self):
        if not wait_until(lambda: not subprocess.run(["umount", self.mount_point], capture_output=True).returncode, 30):
            raise RuntimeError(f"cannot unmount {self.mount_point} within 30 s")
        self.mount_point = None

    def close(self):
        if self.mount_point:
            subprocess.run(["umount", "--lazy", self.mount_point])
        subprocess.run(["losetup", "--detach", self.loop_device])


class CarriedDrive:
    """The portable volume "travel": a directory that has a different path at each host."""

    def __init__(self, root):
        self.path, self.host = root / "drive", None
        write_files(self.path, "first.txt")

    def move_to(self, device):
        """Attaches the drive to `device`, and lets the former and the new host notice that."""
        former_host, self.host = self.host, device
        self.path = self.path.rename(self.path.with_name(f"drive-at-{device.name}"))
        for host in former_host, device:
            if host and host.process.poll() is None:
                host.send_request("POST", "volumes/rescan")

    def add_to(self, device):
        self.move_to(device)
        device.call_api("POST", "volumes", {"path": str(self.path), "name": "travel", "portable": True})
        device.send_request("POST", "volumes/rescan")
