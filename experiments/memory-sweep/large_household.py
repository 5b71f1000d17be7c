"""Builds the household of the sweep: a NAS, a retired laptop, and a small device in a memory cgroup."""

import contextlib
import json
import os
import time
from pathlib import Path

from household import Device, wait_for_convergence
from limits_support import get_status, poll_until, write_file
from machine import Cgroup
from scale_support import MAX_REQUEST_ITEMS, add_tags, list_entries

MEMORY_LIMIT_BYTES = 512 << 20
RULE_FOLDER_COUNT = 200
FLAT_PATH = "/Devices/nas/real/flat"


class SmallDevice(Device):
    """Runs on `processors`, with a heap of 256 MB, in `cgroup`."""

    def __init__(self, root: Path, cgroup: Cgroup, processors: list[int]) -> None:
        super().__init__(root, "small", "256m")
        self.cgroup, self.processors = cgroup, processors
        self.environment["HOMETREE_JAVA_OPTS"] += " -XX:NativeMemoryTracking=summary"

    def start_process(self, *options: str) -> None:
        own_processors = os.sched_getaffinity(0)
        (self.cgroup.path / "cgroup.procs").write_text(str(os.getpid()))
        os.sched_setaffinity(0, self.processors)
        try:
            super().start_process(*options)
        finally:
            os.sched_setaffinity(0, own_processors)
            (self.cgroup.path.parent / "cgroup.procs").write_text(str(os.getpid()))


def write_synthetic_volume(directory: Path, file_count: int) -> Path:
    """Its files cannot be read, so none of them is ever compared."""
    directory.mkdir(exist_ok=True)
    spec = {"seed": file_count, "file_count": file_count, "now_seconds": 1_790_000_000, "camera_only": False}
    descriptor = {"spec": {**spec, "churn_rounds": []}, "entries_per_second": 0}
    (directory / "unreadable").touch()
    (directory / "synthetic-volume.json").write_text(json.dumps(descriptor))
    return directory


def write_real_volume(directory: Path, file_count: int) -> Path:
    """Writes a flat directory of `file_count` files, and a hard link of each."""
    for name in ("flat", "links"):
        (directory / name).mkdir(parents=True)
    for index in range(file_count):
        write_file(directory / f"flat/scan {index}.pdf", size=index + 1)
        os.link(directory / f"flat/scan {index}.pdf", directory / f"links/scan {index}.pdf")
    return directory


def add_volume(device: Device, directory: Path) -> None:
    device.call_api("POST", "volumes", {"path": str(directory), "name": directory.name})
    device.call_api("POST", "volumes/rescan", timeout_s=1800)


def wait_for_records(target: Device, source: Device) -> None:
    source_count = get_status(source)["file_count"]

    def has_records() -> bool:
        status = get_status(target)
        return status["state"] == "ready" and status["file_count"] >= source_count

    if not poll_until(has_records, 900):
        raise RuntimeError(f"{target.name} did not receive the {source_count} files of {source.name}")


def set_notes(device: Device, ids: list[str], note: str) -> None:
    for start in range(0, len(ids), MAX_REQUEST_ITEMS):
        edits = [{"id": each, "set": {"note": note}} for each in ids[start:start + MAX_REQUEST_ITEMS]]
        device.call_api("POST", "edits", {"edits": edits})


def list_file_ids(device: Device, path: str) -> list[str]:
    rule = f"under:{path} clutter:include show:copies hidden:true,false"
    return [entry["id"] for entry in list_entries(device, "search", rule=rule)]


def replace_records(device: Device, change_count: int) -> None:
    ids = list_file_ids(device, FLAT_PATH)
    for index in range(change_count // len(ids) + 1):
        set_notes(device, ids, f"draft {index}")


def fill_household(root: Path, nas: Device, laptop: Device, file_count: int) -> None:
    """Of `file_count` files, 1/6 are lost, 1/15 hard links, 1/30 missing with a tag, and 1/60 have a conflict."""
    for name, divisor in (("gone", 30), ("disputed", 60)):
        add_volume(nas, write_synthetic_volume(root / name, file_count // divisor))
    add_tags(nas, list_file_ids(nas, "/Devices/nas/gone"), ["keep"])
    nas.call_api("DELETE", "volumes", volume="gone")
    wait_for_convergence(nas, laptop)
    ids = list_file_ids(nas, "/Devices/nas/disputed")
    laptop.call_api("POST", "sync/pause")
    set_notes(nas, ids, "first")
    set_notes(laptop, ids, "second")
    laptop.call_api("POST", "sync/resume")
    add_volume(laptop, write_synthetic_volume(root / "home", file_count // 6))
    wait_for_convergence(nas, laptop)
    laptop.kill_process()
    nas.run_cli("device", "retire", "laptop")
    add_volume(nas, write_synthetic_volume(root / "media", file_count * 3 // 4))
    add_volume(nas, write_real_volume(root / "real", file_count // 30))
    nas.call_api("PUT", "folders", {"rule": "kind:photo"}, path="/Photos")
    nas.call_api("PUT", "folders", {"rule": "kind:photo", "group_by": ["day"]}, path="/Days")
    for index in range(RULE_FOLDER_COUNT):
        nas.call_api("PUT", "folders", {"rule": f"size:>{index * 20_000}"}, path=f"/Sizes {index}")


@contextlib.contextmanager
def start_large_household(root: Path, file_count: int, java_options: str):
    """Yields the NAS and the small device, which has the last two of this process's processors."""
    processors = sorted(os.sched_getaffinity(0))
    runtime = Path(Path("target/runtime/current").read_text().splitlines()[0])
    with contextlib.ExitStack() as stack:
        cgroup = stack.enter_context(contextlib.closing(Cgroup("memory", "sweep")))
        (cgroup.path / "memory.limit_in_bytes").write_text(str(MEMORY_LIMIT_BYTES))
        nas, laptop = Device(root, "nas", "1500m"), Device(root, "laptop", "512m")
        small = SmallDevice(root, cgroup, processors[-2:])
        small.environment["HOMETREE_JAVA_OPTS"] += f" {java_options}"
        for device in (nas, laptop):
            device.environment["HOMETREE_CLASSPATH"] = (runtime / "harness.classpath").read_text().strip()
        for device in (nas, laptop, small):
            stack.callback(device.kill_process)
            if device is small:
                fill_household(root, nas, laptop, file_count)
            command = ["init"] if device is nas else ["join", nas.call_api("POST", "invitations")["code"]]
            device.run_cli(*command, "--name", device.name)
            device.start_process()
        start_s = time.monotonic()
        wait_for_records(small, nas)
        print(f"{get_status(small)['file_count']} files; the small device joined in {time.monotonic() - start_s:.0f} s")
        os.sched_setaffinity(0, processors[:-2] or processors)
        yield nas, small
