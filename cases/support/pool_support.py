"""Helpers for the cases on pools of disks. They require enter_mount_namespace."""

import contextlib
import os

from disk_support import mount_file_system


def mount_pool(mount_point, *branches):
    """Returns a context manager for a mergerfs pool that creates entries on its first branch."""
    options = "use_ino,category.create=ff,minfreespace=1M,cache.entry=0,cache.attr=0"
    return mount_file_system(mount_point, "-t", "fuse.mergerfs", "-o", options, ":".join(map(str, branches)))


def start_in_container(device, root, hidden_directory):
    """Starts `device` in a mount namespace in which `hidden_directory` is empty."""
    launcher = root / "container" / "hometree"
    launcher.parent.mkdir(exist_ok=True)
    launcher.write_text(f"""#!/bin/sh
exec unshare --mount --propagation slave sh -c 'mount -t tmpfs tmpfs "$0" && exec "$@"' \\
    '{hidden_directory}' '{os.path.abspath("hometree")}' "$@"
""")
    launcher.chmod(0o755)
    with contextlib.chdir(launcher.parent):
        device.start_process()
