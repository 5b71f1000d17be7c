"""The clients of a computer's API, and the data that lets a listing or a read be checked by itself.

Each writer adds the tags `WRITER-0`, `WRITER-1`, ... to random files of one directory, so a single listing shows which
of its steps are visible. Each version of a file has its own size, so a listing also shows the version.
"""

import collections
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import random
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from core_support import fill_disk
from history import Event, Recorder
from household import wait_until
from network_support import Device, run_command

SLOT_DIRECTORY = "/Devices/nas/disk/slots"
SLOT_COUNT = 100
MAX_VERSIONS = 1000
REQUEST_TIMEOUT_S = 70
CONVERGENCE_TIMEOUT_S = 60
COMPARED_FIELDS = ("id", "name", "type", "size", "modified", "taken", "revision")


class RequestFailure(Exception):
    """Its arguments are a problem's `code`, or `no_response`, and the detail."""


@contextlib.contextmanager
def record_request(recorder: Recorder, kind: str, **fields: object) -> Iterator[Event]:
    """Records a `RequestFailure` of the block in the event, and suppresses it."""
    with recorder.record_event(kind, **fields) as event:
        try:
            yield event
        except RequestFailure as failure:
            event["error"], event["detail"] = failure.args


def request_json(device: Device, /, method: str, route: str, body: object = None, session: str | None = None,
                 **query: object) -> dict:
    """Sends the token `session`, and adds the response's token to the result as `session`."""
    headers = {"Authorization": f"Bearer {device.api['token']}", **({"Hometree-Session": session} if session else {})}
    try:
        with contextlib.closing(device.open_api_connection(REQUEST_TIMEOUT_S)) as connection:
            connection.request(method, f"/v1/{route}?{urllib.parse.urlencode(query, quote_via=urllib.parse.quote)}",
                               None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            result = json.loads(response.read())
    except (OSError, http.client.HTTPException) as error:
        raise RequestFailure("no_response", repr(error)) from error
    if response.status >= 300:
        raise RequestFailure(result["code"], result["detail"])
    return {**result, "session": response.getheader("Hometree-Session")}


def repeat_request(device: Device, /, method: str, route: str, body: object = None, **query: object) -> dict:
    """Repeats a request of the set-up or of a fault until it succeeds."""
    deadline = time.monotonic() + 2 * CONVERGENCE_TIMEOUT_S
    while True:
        try:
            return request_json(device, method, route, body, **query)
        except RequestFailure:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def wait_for_replication(source: Device, devices: Iterable[Device]) -> None:
    """Waits until `devices` have all that `source` has now."""
    session = repeat_request(source, "GET", "list", path="/")["session"]
    for device in devices:
        repeat_request(device, "GET", "list", session=session, path="/")


@contextlib.contextmanager
def occupy_disk(mount_point: Path, free_bytes: int = 0) -> Iterator[None]:
    filler = mount_point / "filler"
    fill_disk(mount_point)
    os.truncate(filler, filler.stat().st_size - free_bytes)
    try:
        yield
    finally:
        filler.unlink()


@contextlib.contextmanager
def block_disk(mount_point: Path) -> Iterator[None]:
    """Blocks every write to the image at `mount_point`. On any other path, fsfreeze would block the host's disk."""
    if not mount_point.is_mount() or not mount_point.with_suffix(".img").is_file():
        raise ValueError(f"mount_point {mount_point} is not a mounted image")
    run_command("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_command("fsfreeze", "--unfreeze", mount_point)


def generate_content(path: str, size: int) -> bytes:
    return random.Random(f"{path} {size}").randbytes(size)


def hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def extract_steps(entries: list[dict]) -> dict[str, list]:
    """Returns each writer's highest visible step, and the lower ones that are not visible."""
    steps = collections.defaultdict(set)
    for entry in entries:
        for writer, _, step in (tag.rpartition("-") for tag in entry.get("tags") or []):
            steps[writer].add(int(step))
    return {writer: [max(visible), sorted(set(range(max(visible))) - visible)] for writer, visible in steps.items()}


def hash_entries(entries: list[dict]) -> str:
    rows = [[*map(entry.get, COMPARED_FIELDS), entry.get("rating", "0"), sorted(entry.get("tags") or [])]
            for entry in entries]
    return f"{len(rows)} {hash_content(json.dumps(rows).encode())[:16]}"


def summarize_searches(search_entries: Callable[[dict], list[dict]], searches: Iterable[dict]) -> dict[str, str]:
    return {json.dumps(query): hash_entries(search_entries({**query, "limit": 10_000, "annotations": "true"}))
            for query in searches}


def summarize_tree(list_entries: Callable[[str], list[dict]], path: str = "",
                   ancestor_ids: tuple[str, ...] = ()) -> dict[str, str]:
    """Returns the count and a digest of each directory's and folder's listing, also if a directory lists itself."""
    entries = list_entries(path or "/")
    digests = {path: hash_entries(entries)}
    for entry in entries:
        if entry["type"] == "directory" and entry["id"] not in ancestor_ids:
            digests |= summarize_tree(list_entries, f"{path}/{entry['name']}", (*ancestor_ids, entry["id"]))
    return digests


class VersionedFile:
    def __init__(self, owner: "Member", name: str) -> None:
        self.owner, self.disk_path, self.version = owner, owner.volume / name, 0
        self.path = f"/Devices/{owner.name}/disk/{name}"
        self.last_read_time = 0.0
        self.disk_path.parent.mkdir(parents=True, exist_ok=True)
        self.write_version(1)

    def write_version(self, kilobyte_count: int) -> int:
        """Replaces the file by a rename, and returns its size, whose last three digits are the version."""
        self.version += 1
        size = kilobyte_count * MAX_VERSIONS + self.version
        temporary_path = self.owner.volume.with_name(hash_content(self.path.encode()))
        temporary_path.write_bytes(generate_content(self.path, size))
        temporary_path.replace(self.disk_path)
        return size


class Member:
    """A device with a volume `disk`, and its clients. Holding `write_lock` keeps them from changing anything."""

    def __init__(self, recorder: Recorder, device: Device, root: Path) -> None:
        self.recorder, self.device, self.name = recorder, device, device.name
        self.volume = root / f"{device.name}-files/disk"
        self.steps, self.write_lock = itertools.count(), threading.Lock()
        self.volume.mkdir(parents=True)

    def create_files(self, directory_name: str, file_count: int) -> None:
        (self.volume / directory_name).mkdir(parents=True)
        for index in range(file_count):
            (self.volume / directory_name / f"{index:05}.txt").write_text(f"{directory_name} {index}")

    def list_entries(self, path: str) -> list[dict]:
        return request_json(self.device, "GET", "list", path=path, limit=10_000, annotations="true")["entries"]

    def start_clients(self) -> None:
        self.slot_ids = [entry["id"] for entry in self.list_entries(SLOT_DIRECTORY)]
        self.recorder.start_loop(f"{self.name} writer", self.write_step, 0.3)
        self.recorder.start_loop(f"{self.name} lister", lambda _: self.list_steps(), 0.4)

    def write_step(self, generator: random.Random) -> None:
        """A tenth of the requests end with an edit that must be refused, and with it the tag."""
        step, slot_id = next(self.steps), generator.choice(self.slot_ids)
        edits = [{"id": slot_id, "add_tags": [f"{self.name}-{step}"]}]
        if is_invalid := generator.random() < 0.1:
            edits.append({"id": slot_id, **generator.choice([
                {"set": {"rating": 6}}, {"set": {"note": "stale"}, "base_revisions": {"note": slot_id}}])})
        with self.write_lock, record_request(self.recorder, "write", client=self.name, step=step,
                                             is_invalid=is_invalid):
            request_json(self.device, "POST", "edits", {"edits": edits})

    def list_steps(self) -> None:
        with record_request(self.recorder, "list", client=self.name) as event:
            event["steps"] = extract_steps(self.list_entries(SLOT_DIRECTORY))

    def read_file(self, file: VersionedFile, kilobyte_count: int) -> None:
        """Reads a new version of `file`, which no cache can hold."""
        with file.owner.write_lock:
            disk_size = file.write_version(kilobyte_count)
        with contextlib.suppress(RequestFailure):
            def get_size() -> int:
                return request_json(self.device, "GET", "stat", path=file.path)["size"]

            wait_until(lambda: get_size() == disk_size, 3)
            with record_request(self.recorder, "read", client=self.name, owner=file.owner.name, path=file.path,
                                listed_size=get_size(), disk_size=disk_size) as event:
                receive_content(self.device, event, lambda size: generate_content(file.path, size), self.recorder)
                if event["size"] == disk_size:
                    file.last_read_time = event["start"]

    def record_final_state(self, searches: Iterable[dict]) -> None:
        with record_request(self.recorder, "final", client=self.name) as event:
            event["steps"] = extract_steps(self.list_entries(SLOT_DIRECTORY))
            event["tree"] = summarize_tree(self.list_entries) | summarize_searches(
                lambda query: request_json(self.device, "GET", "search", **query)["entries"], searches)


def receive_content(device: Device, event: Event, get_expected: Callable[[int], bytes], recorder: Recorder) -> None:
    """Reads `event["path"]`, and records whether all received bytes match and the longest wait for any."""
    content, times = bytearray(), [recorder.get_time()]
    try:
        with contextlib.closing(device.open_api_connection(REQUEST_TIMEOUT_S)) as connection:
            connection.request("GET", f"/v1/content?path={urllib.parse.quote(event['path'])}",
                               headers={"Authorization": f"Bearer {device.api['token']}"})
            response = connection.getresponse()
            if response.status != 200:
                problem = json.loads(response.read())
                raise RequestFailure(problem["code"], problem["detail"])
            event["size"] = response.length
            while chunk := response.read1(1 << 16):
                content += chunk
                times.append(recorder.get_time())
            if len(content) < event["size"]:
                raise RequestFailure("truncated", f"after {len(content)} bytes")
    except (OSError, http.client.HTTPException) as error:
        raise RequestFailure("no_response", repr(error)) from error
    finally:
        times.append(recorder.get_time())
        event["longest_wait"] = max(itertools.pairwise(times), key=lambda pair: pair[1] - pair[0])
        if "size" in event:
            event["is_exact"] = get_expected(event["size"]).startswith(content)


def record_convergence(recorder: Recorder, members: list[Member], searches: Iterable[dict] = ()) -> None:
    """Waits until the members' digests and session tokens have been equal twice, 2 s apart."""
    def read_state() -> object:
        with contextlib.suppress(RequestFailure):
            statuses = [request_json(member.device, "GET", "status") for member in members]
            states = {(status["state"], status["scanning"], status["tree_digest"], status["session"])
                      for status in statuses}
            return len(states) == 1 and statuses[0]["state"] == "ready" and not statuses[0]["scanning"] and states
        return None

    def is_stable() -> bool:
        return bool(state := read_state()) and not threading.Event().wait(2) and read_state() == state

    with recorder.record_event("convergence", client="computers") as event:
        event["is_converged"] = wait_until(is_stable, CONVERGENCE_TIMEOUT_S)
        event["statuses"] = [member.device.get_status() for member in members if member.device.process.poll() is None]
    for member in members:
        recorder.add_event("process", client=member.name, exit_status=member.device.process.poll())
        member.record_final_state(searches)
