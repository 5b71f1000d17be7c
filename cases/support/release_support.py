"""The disk images of a released household, which support/write_household_fixture.py writes."""

import contextlib
import datetime
import time
from collections.abc import Iterator
from pathlib import Path

from disk_support import Device, mount_file_system
from household import wait_for_convergence
from network_support import enter_private_mount_namespace

# A state directory holds the absolute paths of its volumes, so the images are always mounted here, in a private
# mount namespace.
MOUNT_ROOT = Path("/srv")
IMAGE_NAMES = ("laptop", "nas", "drive")
DOCS, VAULT, TRAVEL = "/Devices/laptop/docs", "/Devices/nas/vault", "/Devices/travel"
DOCS_DIRECTORY = MOUNT_ROOT / "laptop/docs"
COMPARED_MEMBERS = ("id", "type", "size", "attributes", "tags")


@contextlib.contextmanager
def mount_images(image_directory: Path) -> Iterator[tuple[Device, Device]]:
    """Yields the laptop and the NAS, whose processes are not started."""
    enter_private_mount_namespace()
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(MOUNT_ROOT, "-t", "tmpfs", "tmpfs"))
        for name in IMAGE_NAMES:
            stack.enter_context(mount_file_system(MOUNT_ROOT / name, "-o", "loop", image_directory / f"{name}.img"))
        laptop, nas = (Device(MOUNT_ROOT / name, name, "512m") for name in ("laptop", "nas"))
        for device in laptop, nas:
            stack.callback(device.kill_process)
        yield laptop, nas


def describe_tree(device: Device, path: str = "/Devices") -> dict[str, dict]:
    """Returns the COMPARED_MEMBERS of each entry below `path`, by path."""
    members_by_path = {}
    for entry in device.list_entries(path):
        child_path = f"{path}/{entry['name']}"
        details = device.stat_path(child_path)
        members_by_path[child_path] = {member: details.get(member) for member in COMPARED_MEMBERS}
        if entry["type"] != "file":
            members_by_path |= describe_tree(device, child_path)
    return members_by_path


def list_versions(device: Device) -> list:
    return device.call_api("GET", "versions", path=VAULT)["entries"]


def read_texts(directory: Path) -> dict[str, str]:
    """Returns the text of each shared file below `directory`, by relative path."""
    files = (path.relative_to(directory) for path in directory.rglob("*") if path.is_file())
    return {str(file): (directory / file).read_text() for file in files if not {".hometree", "private"} & {*file.parts}}


def take_snapshot(laptop: Device) -> tuple[str, dict[str, str]]:
    """Returns a time at which the laptop has recorded its disk, and the texts of its files at that time."""
    laptop.rescan_volumes()
    time.sleep(1)
    timestamp = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1)
    return timestamp, read_texts(DOCS_DIRECTORY)


def wait_for_backup(laptop: Device, nas: Device) -> None:
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    nas.run_cli("backup", "wait")
