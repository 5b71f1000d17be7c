#!/usr/bin/env python3
"""Checks that uploads and backups survive power losses and a full disk of their host.

Two camera apps upload by WebDAV, one of them through another member. A computer uploads through the API, and a phone,
whose browser is often killed, through the page. Three more apps compete for one quota, which keeps growing.
The laptop's annotated documents are backed up while they change. At
the end most of them are overwritten, the laptop is retired, and the host loses power again. Then every acknowledged
upload and every copied state must come back.
"""

import argparse
import base64
import contextlib
import datetime
import functools
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import time
import urllib.parse
from collections.abc import Iterable, Iterator
from pathlib import Path

from checks import describe_request, is_refused
from history import Event, Recorder, find_faults, run_check, select_events
from household import wait_for_convergence, wait_until
from network_support import Device, Fixture, simulate_power_loss
from phone_support import ELEMENT_KEY, HOST_NAME, Phone, find_free_port, list_descendants, send_signal
from workload import (
    REQUEST_TIMEOUT_S,
    RequestFailure,
    block_disk,
    generate_content,
    hash_content,
    occupy_disk,
    record_request,
    request_json,
)

FAULTS = ["power_loss", "full_disk", "kill_host", "freeze_host", "kill_forwarder", "kill_source", "block_data_disk",
          "block_state_disk", "restore_host", "cut_off_host"]
FAMILY, VAULT, DOCUMENTS = "/Devices/nas/family", "/Devices/nas/vault", "/Devices/laptop/docs"
DOCUMENT_COUNT = 200
DRAFT_NAMES = ["a", "A", "b.txt", "B.TXT", "caf\u00e9", "cafe\u0301", "what?", "what_", "end. ", "x" * 250, "x" * 251]
UPLOAD_SIZES = [0, 300, 40_000, 40_000, 300_000, 2_500_000]
RECOVERY_SLACK_S = 20
QUOTA_BLOCK_BYTES, QUOTA_STEP_BYTES = 4096, 400 * 4096
QUOTA_UPLOAD_SIZES = [1, 4097, 150_000, 600_000]
QUOTA_PROPAGATION_S = 3


def send_upload(connection: http.client.HTTPConnection, target: str, authorization: str, content: bytes) -> bytes:
    try:
        with contextlib.closing(connection):
            connection.request("PUT", target, content, {"Authorization": authorization})
            response = connection.getresponse()
            body = response.read()
    except (OSError, http.client.HTTPException) as error:
        raise RequestFailure("no_response", repr(error)) from error
    if response.status >= 300:
        raise RequestFailure(json.loads(body)["code"], json.loads(body)["detail"])
    return body


def hash_files(directory: Path) -> dict[str, str]:
    return {str(path.relative_to(directory)): hash_content(path.read_bytes())
            for path in directory.rglob("*") if path.is_file()}


class Scenario:
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        self.recorder, self.root, self.numbers = recorder, fixture.root, itertools.count()
        self.file_systems = [fixture.create_file_system(name) for name in ("system", "data")]
        self.nas = fixture.start_device("nas", home=fixture.root / "system/home")
        self.desktop, self.laptop = (fixture.start_device(name, self.nas) for name in ("desktop", "laptop"))
        self.lan_ports = {device: find_free_port() for device in (self.nas, self.desktop)}
        for device, port in self.lan_ports.items():
            device.call_api("PUT", "lan", {"listen": f"127.0.0.1:{port}", "names": [HOST_NAME]})
        for name in "family", "vault":
            (self.root / "data" / name).mkdir()
            self.nas.run_cli("volume", "add", self.root / "data" / name, "--name", name, "--managed")
        self.documents = [self.root / f"docs/{index % 7}/{index}.txt" for index in range(DOCUMENT_COUNT)]
        self.overwrite_documents(self.documents)
        self.laptop.add_volume(self.root / "docs")
        for path in self.documents:
            self.laptop.edit_entry(self.get_tree_path(path), set={"note": path.name})
        wait_for_convergence(self.nas, self.desktop, self.laptop)
        self.desktop.run_cli("backup", "add", DOCUMENTS, "--to", VAULT)
        self.tokens = {device: device.call_api("POST", "lan/clients", {
            "name": f"camera-{device.name}", "upload": f"{FAMILY}/camera-{device.name}"})["token"]
            for device in self.lan_ports}
        self.quotas = itertools.count(QUOTA_STEP_BYTES, QUOTA_STEP_BYTES)
        self.raise_quota()
        self.desktop.call_api("POST", "uploads/directories", path=f"{FAMILY}/computer")
        wait_for_convergence(self.nas, self.desktop, self.laptop)
        self.phone = fixture.enter_context(
            contextlib.closing(Phone(self.root / "phone", self.desktop, self.lan_ports[self.desktop])))
        self.phone.start_browser()
        self.phone.pair_with_device(upload=f"{FAMILY}/phone")
        self.copied_times: list[str] = []
        wait_for_convergence(self.nas, self.desktop, self.laptop)
        self.nas.kill_process()
        shutil.copytree(self.nas.home, self.root / "nas-backup")
        self.nas.start_process()
        wait_for_convergence(self.nas, self.desktop, self.laptop)
        wait_until(self.is_host_listening)

    def is_host_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.lan_ports[self.nas])) == 0

    def raise_quota(self) -> None:
        with record_request(self.recorder, "quota", client="desktop", byte_count=next(self.quotas)) as event:
            self.limited_token = request_json(self.desktop, "POST", "lan/clients", {
                "name": "limited", "upload": f"{FAMILY}/limited", "quota": str(event["byte_count"])})["token"]

    def get_tree_path(self, path: Path) -> str:
        return f"{DOCUMENTS}/{path.relative_to(self.root / 'docs')}"

    def overwrite_documents(self, paths: list[Path]) -> None:
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            number = next(self.numbers)
            path.write_bytes(generate_content(str(number), 1_200_000 if number % 50 == 0 else 5000))

    def rearrange_drafts(self, generator: random.Random) -> None:
        """Creates, overwrites, moves and deletes files and directories with few, awkward names and no annotations."""
        root = self.root / "docs/drafts"
        root.mkdir(exist_ok=True)
        for _ in range(8):
            paths = sorted(root.rglob("*"))
            target = generator.choice([root, *filter(Path.is_dir, paths)]) / generator.choice(DRAFT_NAMES)
            source, action = generator.choice(paths or [target]), generator.randrange(7)
            with contextlib.suppress(OSError):
                if action < 2:
                    target.write_bytes(generate_content(str(next(self.numbers)), generator.choice([0, 900])))
                elif action == 2:
                    target.mkdir()
                elif action == 3:
                    status = source.stat()
                    source.write_bytes(generate_content(str(next(self.numbers)), status.st_size))
                    os.utime(source, ns=(status.st_atime_ns, status.st_mtime_ns))
                elif action < 6:
                    source.rename(target)
                elif source.is_dir():
                    shutil.rmtree(source)
                else:
                    source.unlink()

    def start_load(self) -> None:
        for device in self.lan_ports:
            self.recorder.start_loop(f"camera-{device.name}",
                                     lambda generator, device=device: self.upload_file(generator, device), 0.7)
        self.recorder.start_loop("computer", lambda generator: self.upload_file(generator, None), 0.7)
        for index in range(3):
            self.recorder.start_loop(f"limited{index}", functools.partial(self.upload_limited_file, index), 0.7)
        self.recorder.start_loop("quota", lambda _: self.raise_quota(), 8)
        self.recorder.start_loop("phone", self.upload_from_page, 2)
        self.recorder.start_loop("documents", lambda generator: self.copy_documents(generator, 5), 4)

    def upload_file(self, generator: random.Random, lan_device: Device | None) -> None:
        """A fifth of the uploads take one of five names again. WebDAV then replaces, and the API adds a suffix."""
        client, number = f"camera-{lan_device.name}" if lan_device else "computer", next(self.numbers)
        name = f"again{number % 5}.jpg" if generator.random() < 0.2 else f"IMG_{number}.jpg"
        content = generate_content(str(number), generator.choice(UPLOAD_SIZES) + ("again" in name))
        with record_request(self.recorder, "upload", client=client, path=f"{FAMILY}/{client}/{name}",
                            digest=hash_content(content), size=len(content)) as event:
            if lan_device:
                self.put_by_webdav(lan_device, self.tokens[lan_device], event["path"], content)
            else:
                query = urllib.parse.urlencode({"directory": f"{FAMILY}/{client}", "name": name})
                connection = http.client.HTTPConnection(
                    urllib.parse.urlsplit(self.desktop.api["url"]).netloc, timeout=REQUEST_TIMEOUT_S)
                body = send_upload(connection, f"/v1/uploads?{query}", f"Bearer {self.desktop.api['token']}", content)
                event["path"] = json.loads(body)["path"]
        if "error" not in event:
            with contextlib.suppress(RequestFailure):
                self.tag_file(event["path"], f"upload-{number}")

    def upload_limited_file(self, app_index: int, generator: random.Random) -> None:
        """A third of the uploads replace a file, whose version still counts."""
        number = next(self.numbers)
        name = f"again{app_index}.jpg" if generator.random() < 0.3 else f"IMG_{number}.jpg"
        content = str(number).encode() + generate_content(str(number), generator.choice(QUOTA_UPLOAD_SIZES))
        with record_request(self.recorder, "upload", client="limited", path=f"{FAMILY}/limited/{name}",
                            digest=hash_content(content), size=len(content)) as event:
            self.put_by_webdav(self.desktop, self.limited_token, event["path"], content)

    def put_by_webdav(self, device: Device, token: str, path: str, content: bytes) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = http.client.HTTPSConnection(
            "127.0.0.1", self.lan_ports[device], context=context, timeout=REQUEST_TIMEOUT_S)
        send_upload(connection, f"/dav{path}", f"Basic {base64.b64encode(f'user:{token}'.encode()).decode()}", content)

    def pick_files(self, paths: list[Path]) -> None:
        self.phone.load_page(f"#/files?path={FAMILY}/phone")
        wait_until(lambda: self.phone.run_script("return document.getElementById('upload-button')?.hidden === false"))
        self.phone.wait_for_text(".details-content:not([inert]) h2", "phone")
        element = self.phone.run_script("return document.getElementById('upload-input')")
        self.phone.call_session("POST", f"element/{element[ELEMENT_KEY]}/value", {"text": "\n".join(map(str, paths))})

    def upload_from_page(self, generator: random.Random) -> None:
        """Picks three photos. Half of the time, the browser is then killed and they are picked again."""
        paths = [self.root / f"phone/IMG_{next(self.numbers)}.jpg" for _ in range(3)]
        for path in paths:
            path.write_bytes(generate_content(path.name, generator.choice(UPLOAD_SIZES[1:])))
        with contextlib.ExitStack() as stack:
            events = [stack.enter_context(self.recorder.record_event(
                "upload", client="phone", path=f"{FAMILY}/phone/{path.name}", digest=hash_content(path.read_bytes())))
                for path in paths]
            self.pick_files(paths)
            if generator.random() < 0.5:
                time.sleep(generator.uniform(0, 0.5))
                process_id = self.phone.browser_process_id
                send_signal([process_id, *list_descendants(process_id)], signal.SIGKILL)
                with contextlib.suppress(RuntimeError):
                    self.phone.stop_browser()
                self.phone.start_browser()
                self.pick_files(paths)
                time.sleep(2)
            self.phone.wait_for_text("#uploads", "Close", 180)
            text = self.phone.get_text("#uploads")
            self.phone.click_element("#uploads button", "Close")
            for path, event in zip(paths, events):
                if path.name in text:
                    # The other pick of the file may have succeeded.
                    event.update(error="no_response", detail=text)

    def tag_file(self, path: str, tag: str) -> None:
        entry_id = request_json(self.desktop, "GET", "stat", path=path)["id"]
        with record_request(self.recorder, "tag", client="desktop", path=path, tag=tag):
            request_json(self.desktop, "POST", "edits", {"edits": [{"id": entry_id, "add_tags": [tag]}]})

    def copy_documents(self, generator: random.Random, changed_count: int) -> None:
        """Records the documents' state if `backup wait` says that all of it is copied."""
        self.overwrite_documents(generator.sample(self.documents, changed_count))
        self.rearrange_drafts(generator)
        with record_request(self.recorder, "copy", client="laptop") as event:
            request_json(self.laptop, "POST", "volumes/rescan")
            result = self.laptop.run_cli("backup", "wait", check=False)
            if result.returncode:
                raise RequestFailure(f"status_{result.returncode}", result.stderr)
            event.update(time=datetime.datetime.now(datetime.UTC).isoformat(), files={
                name: digest for name, digest in hash_files(self.root / "docs").items() if name[0] != "."})
            self.copied_times.append(event["time"])

    def inject_fault(self, name: str, generator: random.Random) -> None:
        device = {"kill_forwarder": self.desktop, "kill_source": self.laptop}.get(name, self.nas)
        with self.recorder.record_event("fault", fault=name, target=device.name), contextlib.ExitStack() as undo:
            if name == "full_disk":
                undo.enter_context(occupy_disk(self.root / "data", generator.choice([0, 1_000_000, 2_000_000])))
            elif name.startswith("block_"):
                undo.enter_context(block_disk(self.root / ("data" if name == "block_data_disk" else "system")))
            elif name == "cut_off_host":
                device.call_api("POST", "sync/pause")
                undo.callback(device.call_api, "POST", "sync/resume")
            elif name == "freeze_host":
                device.process.send_signal(signal.SIGSTOP)
                undo.callback(device.process.send_signal, signal.SIGCONT)
            else:
                simulate_power_loss(self.file_systems if name == "power_loss" else [], [device])
                undo.callback(device.start_process)
                if name == "restore_host":
                    shutil.rmtree(device.home)
                    shutil.copytree(self.root / "nas-backup", device.home)
            time.sleep(generator.uniform(5, 12) if device.process.poll() is None else 1)

    def record_entry(self, path: str) -> None:
        with record_request(self.recorder, "final_entry", client="desktop", path=path) as event:
            entry = request_json(self.desktop, "GET", "stat", path=path)
            status, content = self.desktop.send_request("GET", "content", path=path)
            event.update(tags=entry["tags"], note=entry["attributes"].get("note"),
                         digest=hash_content(content) if status == 200 else content.decode())

    def record_final_state(self, generator: random.Random) -> None:
        wait_for_convergence(self.nas, self.desktop, self.laptop)
        self.copy_documents(generator, 0)
        self.copy_documents(generator, DOCUMENT_COUNT * 4 // 5)
        self.laptop.kill_process()
        self.inject_fault("power_loss", generator)
        self.desktop.run_cli("device", "retire", "laptop")
        wait_until(lambda: not self.nas.get_status()["scanning"])
        wait_for_convergence(self.nas, self.desktop)
        for directory in self.desktop.list_names(FAMILY):
            for name in self.desktop.list_names(f"{FAMILY}/{directory}"):
                self.record_entry(f"{FAMILY}/{directory}/{name}")
        for path in self.documents:
            self.record_entry(self.get_tree_path(path))
        self.recorder.add_event("final_disk", files=hash_files(self.root / "data/family"))
        for index, copied_time in enumerate(self.copied_times):
            output_directory = self.root / f"restored{index}"
            result = self.desktop.run_cli(
                "backup", "restore", DOCUMENTS, output_directory, "--before", copied_time, check=False)
            self.recorder.add_event("restore", time=copied_time, status=result.returncode, output=result.stderr[-300:],
                                    files=hash_files(output_directory))


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario, generator = Scenario(fixture, recorder), random.Random(arguments.seed)
    scenario.start_load()
    recorder.start_faults("devices", arguments.faults, scenario.inject_fault, 10)
    recorder.stop_load(arguments.seconds)
    scenario.record_final_state(generator)


def may_be_stored(upload: Event) -> bool:
    """A forwarding member that reports an unreachable host cannot know whether that has committed."""
    return not is_refused(upload) or upload["error"] == "owner_unreachable"


def check_uploads(events: list[Event]) -> Iterator[str]:
    """An acknowledged upload is listed, or kept as a version if a later one replaced it. Nothing else is listed."""
    uploads = select_events(events, "upload")
    entries = {entry["path"]: entry for entry in select_events(events, "final_entry")}
    stored_digests = set(select_events(events, "final_disk")[0]["files"].values())
    possible = list(filter(may_be_stored, uploads))
    for upload in select_events(uploads, "upload", error=None):
        allowed_digests = {other["digest"] for other in possible if other["path"] == upload["path"] and (
            other is upload or (upload["client"] != "computer" and other["start"] > upload["start"]))}
        if entries.get(upload["path"], {}).get("digest") not in allowed_digests:
            yield f"{describe_request(upload)}: {upload['path']} is {entries.get(upload['path'])}"
        elif upload["digest"] not in stored_digests:
            yield f"{describe_request(upload)}: the replaced {upload['path']} is not on the disk"
    for path, entry in entries.items():
        if path.startswith(FAMILY) and entry.get("digest") not in {upload["digest"] for upload in possible}:
            yield f"{path} is listed, but partial, refused or unreadable: {entry}"
    for upload in uploads:
        if upload["digest"] in stored_digests - {other["digest"] for other in possible}:
            yield f"the refused {describe_request(upload)} is on the disk"
    for path in entries.keys() - {upload["path"] for upload in uploads}:
        if path.startswith(f"{FAMILY}/phone/"):
            yield f"{path} is a second copy of a photo that was picked again"
    for tag in select_events(events, "tag", error=None):
        if tag["tag"] not in entries.get(tag["path"], {}).get("tags", []):
            yield f"{describe_request(tag)}: {tag['path']} has lost {tag['tag']}"


def check_quotas(events: list[Event]) -> Iterator[str]:
    """The acknowledged uploads and their versions never exceed the quota, and one that fits is not refused."""
    uploads, quotas = select_events(events, "upload", client="limited"), select_events(events, "quota")

    def sum_blocks(selected: Iterable[Event]) -> int:
        return sum(-(-upload["size"] // QUOTA_BLOCK_BYTES) * QUOTA_BLOCK_BYTES for upload in selected)

    for upload in uploads:
        if "error" not in upload:
            used_bytes = sum_blocks(other for other in select_events(uploads, "upload", error=None)
                                    if other["end"] <= upload["end"])
            quota_bytes = max(quota["byte_count"] for quota in quotas if quota["start"] <= upload["end"])
            if used_bytes > quota_bytes:
                yield f"{describe_request(upload)} brought the directory to {used_bytes} of {quota_bytes} bytes"
        elif upload["error"] == "quota_exceeded" and not find_faults(events, upload, QUOTA_PROPAGATION_S * 2):
            used_bytes = sum_blocks(other for other in uploads if other["start"] <= upload["end"] and (
                may_be_stored(other) or other["end"] >= upload["start"]))
            quota_bytes = max((quota["byte_count"] for quota in quotas if "error" not in quota
                               and quota["end"] + QUOTA_PROPAGATION_S < upload["start"]), default=0)
            if used_bytes <= quota_bytes:
                yield f"{describe_request(upload)} needed at most {used_bytes} of {quota_bytes} bytes"


def check_refusals(events: list[Event]) -> Iterator[str]:
    """An upload or a backup fails only near a fault, and never with an internal error."""
    for request in select_events(events, "upload") + select_events(events, "copy"):
        is_over_quota = (request["client"], request.get("error")) == ("limited", "quota_exceeded")
        if "error" in request and not is_over_quota and (
                request["error"] == "internal_error" or not find_faults(events, request, RECOVERY_SLACK_S)):
            yield describe_request(request)


def check_backups(events: list[Event]) -> Iterator[str]:
    """Each copied state is restored exactly, and the retired laptop's files open with their notes."""
    copies = select_events(events, "copy")
    for restore in select_events(events, "restore"):
        copy = select_events(copies, "copy", time=restore["time"])[0]
        if (differences := set(copy["files"].items()) ^ set(restore["files"].items())) or restore["status"]:
            yield f"the restore of the {describe_request(copy)} exited with {restore['status']} and differs in " \
                  f"{sorted(dict(differences))[:5]}: {restore['output']}"
    if "error" in copies[-1]:
        yield f"the last {describe_request(copies[-1])} failed"
    entries = {entry["path"]: entry for entry in select_events(events, "final_entry")}
    for name, digest in copies[-1].get("files", {}).items():
        entry = entries.get(f"{DOCUMENTS}/{name}", {})
        if not name.startswith("drafts/") and (entry.get("digest"), entry.get("note")) != (digest, Path(name).name):
            yield f"the retired laptop's {name} is {entry}"


if __name__ == "__main__":
    run_check(__doc__, run_scenario, FAULTS, [check_uploads, check_quotas, check_refusals, check_backups])
