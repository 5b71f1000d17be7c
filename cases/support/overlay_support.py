"""Overlays of two drives."""

import contextlib

from disk_support import mount_file_system


def mount_overlay(root, has_relative_paths):
    """Mounts `root`/merged with xino=on over the drives `root`/base and `root`/top."""
    for name in ("upper", "work"):
        (root / "top" / name).mkdir(exist_ok=True)
    prefix = "" if has_relative_paths else f"{root}/"
    options = f"lowerdir={prefix}base,upperdir={prefix}top/upper,workdir={prefix}top/work,xino=on"
    stack = contextlib.ExitStack()
    with contextlib.chdir(root):
        stack.enter_context(mount_file_system(root / "merged", "-t", "overlay", "-o", options, "overlay"))
    return stack
