"""After an upgrade, a laptop returns with offline edits while a disk blocks. All trees agree, and files open.

As root, from the project's root:
PYTHONPATH=cases/support python3 experiments/upgrade/return_beside_blocked_disk.py OLD_LAUNCHER

OLD_LAUNCHER (0.3.0) creates a NAS, a desktop and a laptop, which pins a file of the NAS's share and edits offline.
The share's FUSE daemon is stopped before the NAS restarts on ./hometree. The desktop and the laptop follow.
"""

import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from household import wait_for_convergence, wait_until
from network_support import enter_private_mount_namespace, run_command
from operator_support import Household, OperatedDevice, run_case
from phone_support import write_files

PHOTOS, SHARE, DOCS, WORK = "/Devices/nas/photos", "/Devices/nas/share", "/Devices/desktop/docs", "/Devices/laptop/work"
COMPARED_MEMBERS = ("id", "type", "size", "modified", "attributes", "tags", "conflicts")
READ_TIMEOUT_S = 60


def mount_share(household: Household, branch: Path, mount_point: Path) -> subprocess.Popen:
    mount_point.mkdir()
    daemon = subprocess.Popen(["mergerfs", "-f", "-o", "cache.files=off,minfreespace=1M", branch, mount_point])
    household.callback(run_command, "umount", "--lazy", mount_point)
    household.callback(daemon.kill)
    if not wait_until(mount_point.is_mount):
        raise RuntimeError(f"mergerfs did not mount {mount_point}")
    return daemon


def read_tree(device: OperatedDevice, path: str = "/Devices") -> dict[str, dict]:
    tree = {}
    for entry in device.list_entries(path=path):
        child_path = f"{path}/{entry['name']}"
        details = device.stat_path(child_path)
        tree[child_path] = {member: details.get(member) for member in COMPARED_MEMBERS}
        if entry["type"] == "directory":
            tree.update(read_tree(device, child_path))
    return tree


def read_contents(directories: dict[str, Path]) -> dict[str, bytes]:
    return {
        f"{prefix}/{path.relative_to(directory)}": path.read_bytes()
        for prefix, directory in directories.items()
        for path in directory.rglob("*")
        if path.is_file() and ".hometree" not in path.parts
    }


def edit_offline(nas: OperatedDevice, laptop: OperatedDevice, work: Path) -> None:
    laptop.call_api("POST", "sync/pause")
    for device in laptop, nas:
        device.edit_entry(f"{PHOTOS}/0.txt", set={"note": device.name})
    laptop.edit_entry(f"{SHARE}/unpinned.txt", add_tags=["offline"])
    (work / "project").rename(work / "finished")
    (work / "0.txt").unlink()
    write_files(work, {"1.txt": "second draft", **{f"new/{index}.txt": f"new {index}" for index in range(100)}})
    laptop.rescan_volumes()


def check_tree(tree: dict[str, dict], contents: dict[str, bytes]) -> str | None:
    if differences := {path for path, entry in tree.items() if entry["type"] == "file"} ^ contents.keys():
        return f"the tree and the disks differ in {sorted(differences)}"
    photo = tree[f"{PHOTOS}/0.txt"]
    actual = (
        sorted([photo["attributes"]["note"], *(loser["value"] for loser in photo["conflicts"])]),
        tree[f"{SHARE}/unpinned.txt"]["tags"],
        tree[f"{WORK}/finished/plan.txt"]["tags"],
    )
    return None if actual == (["laptop", "nas"], ["offline"], ["kept"]) else f"the annotations are {actual}"


def check_reads(device: OperatedDevice, contents: dict[str, bytes], refused_paths: set[str]) -> str | None:
    for path, content in contents.items():
        start_s = time.monotonic()
        status, body = device.send_request("GET", "content", path=path)
        duration_s = time.monotonic() - start_s
        if path in refused_paths:
            print(f"{device.name}: {status} after {duration_s:.1f} s: {body[:200]}")
        is_expected = status == 503 if path in refused_paths else (status, body) == (200, content)
        if not is_expected or duration_s > READ_TIMEOUT_S:
            return f"{path} on {device.name} returned {status} after {duration_s:.1f} s: {body[:200]}"
    return None


def find_violation() -> str | None:
    enter_private_mount_namespace()
    with Household() as household:
        directories = {prefix: household.root / Path(prefix).name for prefix in (PHOTOS, DOCS, WORK)}
        for prefix, directory in directories.items():
            write_files(directory, {f"{index}.txt": f"{prefix} {index}" for index in range(50)})
        write_files(directories[PHOTOS], {"video.mp4": random.randbytes(6_000_000)})
        write_files(directories[WORK], {"project/plan.txt": "plan"})
        branch = household.root / "branch"
        write_files(branch, {"pinned.txt": "pinned", "unpinned.txt": "not pinned"})
        daemon = mount_share(household, branch, household.root / "share")
        nas, _, laptop = devices = household.add_devices("nas", "desktop", "laptop", launcher=sys.argv[1])
        for device, directory in zip(devices, directories.values()):
            device.add_volume(directory)
        nas.add_volume(household.root / "share")
        wait_for_convergence(*devices)
        laptop.edit_entry(f"{WORK}/project/plan.txt", add_tags=["kept"])
        laptop.run_cli("pin", "--wait", f"{SHARE}/pinned.txt")
        wait_for_convergence(*devices)
        edit_offline(nas, laptop, directories[WORK])

        for device in devices:
            device.stop_process()
        household.callback(daemon.send_signal, signal.SIGCONT)
        os.kill(daemon.pid, signal.SIGSTOP)
        for device in devices:
            device.launcher = "./hometree"
            device.start_process()
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(*devices)

        contents = read_contents({**directories, SHARE: branch})
        trees = [read_tree(device) for device in devices]
        if any(tree != trees[0] for tree in trees):
            return "the devices list different trees"
        violations = [check_tree(trees[0], contents)]
        # A peer's pin may or may not serve the pinned file to the other devices.
        unpinned = {path: content for path, content in contents.items() if path != f"{SHARE}/pinned.txt"}
        for device in devices:
            expected = contents if device is laptop else unpinned
            violations.append(check_reads(device, expected, {f"{SHARE}/unpinned.txt"}))
        os.kill(daemon.pid, signal.SIGCONT)
        nas.rescan_volumes()
        violations += [check_reads(device, contents, set()) for device in devices]
        return next(filter(None, violations), None)


run_case(find_violation)
