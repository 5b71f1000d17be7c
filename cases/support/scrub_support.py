"""A current backup on an ext4 image, for the cases on a failing backup disk."""

import subprocess

from household import wait_for_convergence, wait_until
from network_support import enter_private_mount_namespace, run_command

SOURCE = "/Devices/laptop/docs"
FILE_COUNT = 6


def start_backup_on_image(household):
    """Returns the laptop, the NAS, the image's path and its mount point, which holds the managed volume "vault"."""
    enter_private_mount_namespace()
    image_path, mount_point = household.root / "disk.img", household.root / "disk"
    mount_point.mkdir()
    run_command("truncate", "--size=600M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, mount_point)
    household.callback(subprocess.run, ["umount", "--lazy", mount_point])
    laptop, nas = household.add_devices("laptop", "nas")
    laptop.add_volume(household.create_files("docs", FILE_COUNT))
    (mount_point / "vault").mkdir()
    nas.run_cli("volume", "add", mount_point / "vault", "--name", "vault", "--managed")
    wait_for_convergence(laptop, nas)
    laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/nas/vault")
    laptop.run_cli("backup", "wait")
    if not wait_until(lambda: len(list_copied_names(laptop)) == FILE_COUNT):
        raise RuntimeError(f"copies:2 lists only {list_copied_names(laptop)}")
    return laptop, nas, image_path, mount_point


def list_copied_names(device):
    return sorted(entry["name"] for entry in device.list_entries("search", rule="copies:2"))
