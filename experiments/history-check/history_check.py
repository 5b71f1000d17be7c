#!/usr/bin/env python3
"""Runs a household under load and faults, records every request and response, and checks that history.

Run it as root from the project's root. It needs e2fsprogs and strace, and imports cases/support.

    export PYTHONPATH=cases/support
    experiments/history-check/history_check.py history.jsonl --seed 1 --seconds 180 [--faults kill,power_loss]
    experiments/history-check/history_check.py history.jsonl --check-only

PEER_PORT_RANGE=FIRST-LAST selects the peer and API ports. The exit status is 0 without a violation, 1 with one, and
2 if the harness failed. A seed fixes the choices, not the timing. The devices' logs are copied beside the history.

Workloads
    sequence  One writer per device numbers its tags, folders, links and disk files. Readers page through them, with a
              session on random devices or without a session on one device.
    notes     Clients edit notes with base revisions and resolve conflicts, while the files are renamed and moved
              between devices.
    content   Files are replaced while clients read them whole and by range.
    albums    In each round, paused devices create, link, unlink, move, delete, restore and resolve folders. Each
              operation is compared with a model, and so is the merged tree.

Checks, with the promises of docs/promises.md
    check_responses    P2: who is refused, with which error, and how soon
    check_sequences    P1 and P3: saved changes stay and appear in order
    check_notes        P1, A1 and A2: no value is lost or returns
    check_content      P2: a read returns one version
    check_albums       Each folder operation against a model
    check_final_state  P4 and A3: all devices agree
Left out
    Scale and limits, copies (A4), pins, rules, access control, and every client but the API.
    A restore, reinstallation or damage to both copies waits until every peer holds the device's edits, so unsynced
    edits are never salvaged. Devices are cut off by `sync pause`, SIGSTOP or a crash, not by packet loss.
"""

import argparse
import collections
import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
import zlib
from pathlib import Path

import network_support
from core_support import flip_bit, stop_process
from household import wait_for_convergence, wait_until
from network_support import Fixture, LoopFileSystem, enter_private_mount_namespace, run_command, simulate_power_loss

DEVICE_NAMES = ["nas", "desktop", "laptop", "tablet"]
TAGGED_FILE_COUNT, NOTE_FILE_COUNT, ALBUM_FILE_COUNT = 60, 8, 3000
CONTENT_BASE_SIZE, DISK_SIZE = 40_000, 320 << 20
FOLDER_NAMES, FOLDER_RULES = ["A", "B", "C"], ["", "tag:unused1", "tag:unused2"]
DAMAGE_ACTIONS = ["flip", "truncate", "delete"]
RESERVED_PATHS = {"/Devices", "/Sequence", "/Moved"}
CONVERGENCE_TIMEOUT_S, UNREACHABLE_TIMEOUT_S, RECONNECTION_TIMEOUT_S = 60, 3, 5


class Violation(Exception):
    """A broken promise after which the run cannot continue."""


class History:
    """Appends events to a JSON Lines file. Thread-safe."""

    def __init__(self, path):
        self.file, self.lock = open(path, "w", buffering=1), threading.Lock()

    def record_event(self, kind, **members):
        event = {"kind": kind, "end": time.monotonic(), **members}
        with self.lock:
            self.file.write(json.dumps(event) + "\n")
        return event


def get_outcome(request):
    """Returns "saved", "refused" or "unknown" for the event of a write."""
    if request["status"] == 200:
        return "saved"
    is_unknown = request["status"] in (None, 500) or "outcome is unknown" in str(request["response"])
    return "unknown" if is_unknown else "refused"


def generate_content(name, version):
    """The size encodes `version`, so that a listing names it."""
    return random.Random(f"{name}:{version}").randbytes(CONTENT_BASE_SIZE + version)


class Client:
    """Records its requests. With `has_session`, it sends back the latest session token."""

    def __init__(self, history, name, has_session=True):
        self.history, self.name, self.has_session, self.token = history, name, has_session, None

    def send_request(self, device, method, route, body=None, /, headers=None, context=None, **query):
        """Returns the recorded event. Its status is None if no complete response arrived."""
        request = dict(client=self.name, device=device.name, method=method, route=route, query=query, context=context)
        request.update(body=None if isinstance(body, bytes) else body, start=time.monotonic())
        status, response, response_headers, self.content = None, None, {}, b""
        with contextlib.suppress(OSError, http.client.HTTPException):
            with contextlib.closing(device.open_api_connection(70)) as connection:
                connection.request(
                    method,
                    f"/v1/{route}?{urllib.parse.urlencode(query, quote_via=urllib.parse.quote)}",
                    body if body is None or isinstance(body, bytes) else json.dumps(body),
                    {
                        "Authorization": f"Bearer {device.api['token']}",
                        **({"Hometree-Session": self.token} if self.token else {}),
                        **(headers or {}),
                    },
                )
                reply = connection.getresponse()
                self.content = reply.read()
                status, response_headers = reply.status, {key.lower(): value for key, value in reply.getheaders()}
        if "json" in response_headers.get("content-type", ""):
            response = json.loads(self.content)
        elif status:
            response = {"size": len(self.content), "crc32": zlib.crc32(self.content)}
        if self.has_session:
            self.token = response_headers.get("hometree-session", self.token)
        if status is None:
            time.sleep(0.2)
        return self.history.record_event(
            "request", **request, status=status, response=response, headers=response_headers
        )

    def require_response(self, device, method, route, body=None, /, **query):
        """Repeats an idempotent request until it gets 200, and returns the response."""
        deadline = time.monotonic() + CONVERGENCE_TIMEOUT_S
        while (request := self.send_request(device, method, route, body, **query))["status"] != 200:
            if time.monotonic() > deadline:
                raise Violation(f"{device.name}: {method} {route} {query} still gets {request['response']} after 60 s")
            time.sleep(0.1)
        return request["response"]

    def list_entries(self, device, route="list", limit=10_000, **query):
        """Returns the entries of all pages, or None if a page fails."""
        entries = []
        while True:
            request = self.send_request(device, "GET", route, limit=limit, **query)
            if request["status"] != 200:
                return None
            entries += request["response"]["entries"]
            if not request["response"]["next_cursor"]:
                return entries
            query["cursor"] = request["response"]["next_cursor"]

    def require_entries(self, device, route="list", **query):
        return self.require_response(device, "GET", route, limit=10_000, **query)["entries"]


def create_state_disk(fixture, name, file_system_type):
    """Returns a disk image on its own tmpfs. Only its free blocks are holes, whose writes fail if the tmpfs is full."""
    enter_private_mount_namespace()
    backing_directory = fixture.root / f"{name}-backing"
    backing_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={2 * DISK_SIZE}", "tmpfs", backing_directory)
    fixture.callback(run_command, "umount", backing_directory)
    file_system = LoopFileSystem(backing_directory / "disk", file_system_type, DISK_SIZE)
    fixture.callback(file_system.unmount_image)
    run_command("fallocate", "--length", DISK_SIZE, file_system.image_path)
    run_command("fstrim", file_system.mount_point)
    return file_system


class Household:
    """The devices, each with its state directory on a disk image, and the files of the workloads."""

    def __init__(self, fixture, history, checkout=None, file_system_type="ext4"):
        self.root, self.history, self.devices = fixture.root, history, []
        self.operator = Client(history, "operator", has_session=False)
        for name in DEVICE_NAMES:
            file_system = create_state_disk(fixture, name, file_system_type)
            device = fixture.create_device(name, home=file_system.mount_point / "home")
            device.serve_options += ["--api", f"127.0.0.1:{network_support.find_free_port()}"]
            device.file_system, device.volume, device.backup = file_system, self.root / name / "files", None
            device.write_lock = threading.Lock()
            device.command_prefix = ["env", "--chdir", checkout] if checkout else []
            self.enrol_device(device, self.devices[0] if self.devices else None)
            self.devices.append(device)
            for directory_name in ("sequence", "notes", "tagged", "albums"):
                (device.volume / directory_name).mkdir(parents=True)
            (device.volume / "content.bin").write_bytes(generate_content(name, 0))
        file_counts = {"tagged": TAGGED_FILE_COUNT, "notes": NOTE_FILE_COUNT, "albums": ALBUM_FILE_COUNT}
        owner = self.devices[0]
        for directory_name, file_count in file_counts.items():
            for index in range(file_count):
                (owner.volume / directory_name / f"{directory_name}{index}.txt").write_bytes(os.urandom(100 + index))
        for device in self.devices:
            device.add_volume(device.volume)
        self.file_ids = {
            name: [entry["id"] for entry in self.operator.require_entries(owner, path=f"/Devices/nas/files/{name}")]
            for name in file_counts
        }
        for path in ["/Moved", "/Sequence/folder", "/Sequence/link"]:
            owner.call_api("PUT", "folders", {"rule": ""}, path=path)
        owner.call_api("POST", "folders/link", {"folder": "/Moved", "ids": self.file_ids["notes"]})
        self.note_paths = [owner.volume / "notes" / f"notes{index}.txt" for index in range(NOTE_FILE_COUNT)]
        wait_for_convergence(*self.devices)

    @staticmethod
    def enrol_device(device, inviter):
        command = ["join", inviter.call_api("POST", "invitations")["code"]] if inviter else ["init"]
        device.run_cli(*command, "--name", device.name)
        device.start_process()

    def wait_for_replication(self, sources, targets):
        """Returns once each of `targets` holds what each of `sources` holds now."""
        for source in sources:
            client = Client(self.history, "barrier")
            for device in [source, *targets]:
                client.require_response(device, "GET", "stat", path="/Moved")

    def get_tree_path(self, disk_path):
        return f"/Devices/{disk_path.relative_to(self.root)}"


class Load:
    """The concurrent clients. Each `run_` method performs one step of a workload."""

    def __init__(self, household, seed):
        self.household, self.history, self.devices = household, household.history, household.devices
        self.seed, self.is_stopped, self.threads, self.failures = seed, threading.Event(), [], []

    def start_clients(self):
        for device in self.devices:
            self.start_client(f"writer-{device.name}", 0.08, self.run_sequence_writer, device)
            self.start_client(f"reader-{device.name}", 0.4, self.run_sequence_reader, [device], has_session=False)
            self.start_client(f"notes-{device.name}", 0.15, self.run_note_editor, device)
        for index in range(2):
            self.start_client(f"roaming-{index}", 0.2, self.run_sequence_reader, self.devices)
            self.start_client(f"content-{index}", 0.1, self.run_content_reader, has_session=False)
        self.start_client("replacer", 0.7, self.run_content_writer)
        self.start_client("mover", 4, self.run_file_mover)

    def start_client(self, name, interval_s, run_step, *arguments, has_session=True):
        def run_steps():
            client, generator = Client(self.history, name, has_session), random.Random(f"{self.seed}:{name}")
            try:
                for index in itertools.count(1):
                    if self.is_stopped.wait(interval_s):
                        return
                    run_step(client, generator, index, *arguments)
            except Exception:
                self.failures.append(traceback.format_exc())

        self.threads.append(threading.Thread(target=run_steps, daemon=True))
        self.threads[-1].start()

    def stop_clients(self):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()
        if self.failures:
            raise RuntimeError(self.failures[0])

    def run_sequence_writer(self, client, generator, index, device):
        view, marker = generator.choice(["tag"] * 5 + ["folder", "link", "disk"]), f"{device.name}-{index}"
        file_ids = self.household.file_ids
        with device.write_lock:
            if view == "tag":
                edits = [{"id": file_id, "add_tags": [marker]} for file_id in generator.sample(file_ids["tagged"], 2)]
                if generator.random() < 0.1:
                    edits.append({"id": edits[0]["id"], "set": {"rating": 9}})
                request = client.send_request(device, "POST", "edits", {"edits": edits})
            elif view == "folder":
                request = client.send_request(device, "PUT", "folders", {"rule": ""}, path=f"/Sequence/folder/{marker}")
            elif view == "disk":
                path = device.volume / "sequence" / marker
                path.write_text(marker)
                request = client.send_request(device, "POST", "volumes/rescan", volume=f"{device.name}/files")
            else:
                file_index = index * len(self.devices) + self.devices.index(device)
                if file_index >= ALBUM_FILE_COUNT:
                    return
                marker, body = f"albums{file_index}.txt", {"ids": [file_ids["albums"][file_index]]}
                request = client.send_request(device, "POST", "folders/link", {"folder": "/Sequence/link", **body})
            outcome = "unknown" if view == "disk" and request["status"] != 200 else get_outcome(request)
            self.history.record_event(
                "sequence_write", device=device.name, index=index, view=view, marker=marker, outcome=outcome
            )

    def run_sequence_reader(self, client, generator, _, devices):
        view = generator.choice(["tag", "folder", "link", f"disk:{generator.choice(DEVICE_NAMES)}"])
        self.read_sequence(client, generator.choice(devices), view, generator.choice([25, 1000]))

    def read_sequence(self, client, device, view, page_size):
        path = {"tag": "/Devices/nas/files/tagged", "folder": "/Sequence/folder", "link": "/Sequence/link"}.get(view)
        path, start = path or f"/Devices/{view.split(':')[1]}/files/sequence", time.monotonic()
        entries = client.list_entries(device, path=path, limit=page_size, annotations="true")
        if entries is not None:
            names = [entry["name"] for entry in entries]
            markers = [tag for entry in entries for tag in entry.get("tags", [])] if view == "tag" else names
            self.history.record_event(
                "sequence_read", client=client.name, has_session=client.has_session, device=device.name, view=view,
                start=start, names=names, markers=markers,
            )
        return entries is not None

    def run_note_editor(self, client, generator, index, device):
        file_id = generator.choice(self.household.file_ids["notes"])
        request = client.send_request(device, "GET", "stat", context={"note_file": file_id}, id=file_id)
        if request["status"] != 200:
            return
        winner, losers = get_note_leaves(request["response"])
        if losers and generator.random() < 0.4:
            superseded = generator.sample([winner, *losers], generator.randint(2, len(losers) + 1))
            revisions, value = [leaf["revision"] for leaf in superseded], superseded[0]["value"]
            route, body = "conflicts/resolve", {"keep": revisions[0], "discard": revisions[1:]}
        else:
            superseded, value = [winner] if winner else [], f"{device.name}-{index}"
            base = {"note": winner and winner["revision"]}
            route, body = "edits", {"edits": [{"id": file_id, "set": {"note": value}, "base_revisions": base}]}
        with device.write_lock:
            context = {"note_file": file_id, "value": value, "superseded": superseded}
            client.send_request(device, "POST", route, body, context=context)

    def run_file_mover(self, _, generator, index):
        file_index, paths = index % NOTE_FILE_COUNT, self.household.note_paths
        source, directory = paths[file_index], generator.choice(self.devices).volume / "notes"
        if directory == source.parent:
            paths[file_index] = source.rename(directory / f"notes{file_index}-{index}.txt")
        else:
            paths[file_index] = Path(shutil.copy2(source, directory))
            source.unlink()
        self.history.record_event("move", source=str(source), destination=str(paths[file_index]))

    def run_content_writer(self, _, generator, index):
        device = generator.choice(self.devices)
        temporary_path = device.volume.parent / "content.tmp"
        temporary_path.write_bytes(generate_content(device.name, index))
        temporary_path.replace(device.volume / "content.bin")

    def run_content_reader(self, client, generator, _):
        device, owner = generator.choice(self.devices), generator.choice(DEVICE_NAMES)
        path, offset = f"/Devices/{owner}/files/content.bin", generator.choice([0, 20_000])
        listed = client.send_request(device, "GET", "stat", path=path)
        if listed["status"] == 200:
            context = dict(owner=owner, offset=offset, size=listed["response"]["size"], listed_at=listed["start"])
            headers = {"Range": f"bytes={offset}-"} if offset else {}
            client.send_request(device, "GET", "content", headers=headers, context=context, path=path)


def get_note_leaves(details):
    """Returns the winner, or None, and the losers of the note in a response of stat."""
    revision = details["attribute_revisions"].get("note")
    timestamps = {item["revision"]: item["timestamp"] for item in details["history"]}
    winner = revision and dict(
        revision=revision, value=details["attributes"].get("note"), timestamp=timestamps.get(revision)
    )
    return winner, [item for item in details["conflicts"] if item["field"] == "note"]


class Faults:
    """Each `inject_` method applies one fault to a device and returns with the device running."""

    DISK_NAMES = ["power_loss", "full_disk", "fsync_error", "write_error", "damage"]
    OFFLINE_NAMES = [*DISK_NAMES, "kill", "stop", "freeze", "verify", "backup"]
    ROLLBACK_NAMES = ["restore", "reinstall", "double_damage"]
    NAMES = [*OFFLINE_NAMES, *ROLLBACK_NAMES]

    def __init__(self, household, generator):
        self.household, self.generator, self.operator = household, generator, household.operator

    def apply_fault(self, name, device):
        if device.process.poll() is not None:
            raise Violation(f"{device.name} exited by itself with status {device.process.returncode}")
        self.household.history.record_event("fault_start", name=name, device=device.name)
        getattr(self, f"inject_{name}")(device)
        self.operator.require_response(device, "GET", "stat", path="/Moved")
        self.household.history.record_event("fault_end", name=name, device=device.name)

    def restart_device(self, device):
        time.sleep(self.generator.uniform(0, 1))
        try:
            device.start_process()
        except RuntimeError as error:
            raise Violation(str(error)) from error

    def inject_kill(self, device):
        device.kill_process()
        self.restart_device(device)

    def inject_stop(self, device):
        stop_process(device)
        if self.generator.random() < 0.5:
            shutil.rmtree(device.home / "index", ignore_errors=True)
        self.restart_device(device)

    def inject_freeze(self, device):
        device.process.send_signal(signal.SIGSTOP)
        time.sleep(self.generator.uniform(1, 5))
        device.process.send_signal(signal.SIGCONT)

    def inject_power_loss(self, device):
        simulate_power_loss([device.file_system], [device])
        self.restart_device(device)

    def inject_optional_crash(self, device):
        self.generator.choice([lambda _: None, self.inject_kill, self.inject_power_loss])(device)

    def inject_full_disk(self, device):
        filler_path = device.file_system.mount_point / "filler"
        with open(filler_path, "wb", buffering=0) as filler:
            for chunk_size in (8 << 20, 64 << 10, 1024):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), filler_path.stat().st_size, chunk_size)
            os.fsync(filler.fileno())
        time.sleep(2)
        self.inject_optional_crash(device)
        self.operator.require_response(device, "GET", "list", path="/Moved", allow_stale="true")
        filler_path.unlink()

    def inject_fsync_error(self, device):
        """Fails every second or third fsync of each thread of the device for 2 s."""
        injection = f"inject=fsync,fdatasync:error=EIO:when=2+{self.generator.choice([2, 3])}"
        command = ["strace", "-fqq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", injection]
        tracer = subprocess.Popen([*command, "-p", str(device.process.pid)], stderr=subprocess.DEVNULL)
        time.sleep(2)
        tracer.terminate()
        tracer.wait()
        self.inject_optional_crash(device)

    def inject_write_error(self, device):
        """Fails the writes of new blocks for 3 s. Unlike with `inject_fsync_error`, the kernel drops their data."""
        backing_directory = device.file_system.image_path.parent
        run_command("fstrim", device.file_system.mount_point)
        size_bytes = shutil.disk_usage(backing_directory).used + (4 << 20)
        run_command("mount", "-o", f"remount,size={size_bytes}", backing_directory)
        with open(backing_directory / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(4096))
        time.sleep(3)
        run_command("mount", "-o", f"remount,size={2 * DISK_SIZE}", backing_directory)
        (backing_directory / "filler").unlink()
        time.sleep(self.generator.uniform(0, 2))
        self.inject_optional_crash(device)

    def damage_file(self, path, action, fraction):
        offset = int(path.stat().st_size * fraction)
        self.household.history.record_event("file_damage", path=str(path), action=action, offset=offset)
        if action == "delete":
            path.unlink()
        else:
            (flip_bit if action == "flip" else os.truncate)(path, offset)

    def inject_damage(self, device):
        """Damages one file of one copy of the store, or of the index."""
        device.kill_process()
        directory = device.home / self.generator.choice(["store", "store-mirror", "index"])
        if paths := sorted(path for path in directory.glob("*") if path.is_file() and path.stat().st_size):
            action = self.generator.choice(DAMAGE_ACTIONS)
            self.damage_file(self.generator.choice(paths), action, self.generator.random())
        self.restart_device(device)

    def inject_double_damage(self, device):
        """Damages the corresponding table or log file of both copies, once every peer holds the device's edits."""
        choose = self.generator.choice
        with device.write_lock:
            self.household.wait_for_replication([device], self.household.devices)
            device.kill_process()
            pattern, action, fraction = choose(["*.sst", "*.log"]), choose(DAMAGE_ACTIONS), self.generator.random()
            for copy_name in ("store", "store-mirror"):
                if paths := sorted(path for path in (device.home / copy_name).glob(pattern) if path.stat().st_size):
                    self.damage_file(paths[int(len(paths) * fraction)], action, fraction)
            self.restart_after_rollback(device)
        for directory in device.home.glob("store.damaged-*"):
            shutil.rmtree(directory)

    def restart_after_rollback(self, device):
        self.restart_device(device)
        self.operator.require_response(device, "POST", "sync/resume")
        self.household.wait_for_replication(self.household.devices, [device])

    def inject_verify(self, device):
        self.operator.require_response(device, "POST", "verify")

    def inject_backup(self, device):
        stop_process(device)
        device.backup = self.household.root / f"{device.name}-backup"
        shutil.rmtree(device.backup, ignore_errors=True)
        shutil.copytree(device.home, device.backup)
        self.restart_device(device)

    def destroy_state(self, device):
        """Deletes the state directory once every peer holds its edits. The caller holds `device.write_lock`."""
        self.household.wait_for_replication([device], self.household.devices)
        device.kill_process()
        shutil.rmtree(device.home)

    def inject_restore(self, device):
        if not device.backup:
            self.inject_backup(device)
            time.sleep(3)
        with device.write_lock:
            self.destroy_state(device)
            shutil.copytree(device.backup, device.home)
            self.restart_after_rollback(device)

    def inject_upgrade(self, device):
        self.generator.choice([stop_process, type(device).kill_process])(device)
        device.command_prefix = []
        self.restart_device(device)

    def inject_reinstall(self, device):
        inviter = self.generator.choice([peer for peer in self.household.devices if peer is not device])
        with device.write_lock:
            device_id, device.backup = device.get_status()["device_id"], None
            self.destroy_state(device)
            wait_until(lambda: device.name not in inviter.list_connected_peers())
            self.household.enrol_device(device, inviter)
            self.operator.require_response(device, "POST", "volumes", {"path": str(device.volume), "name": "files"})
            self.operator.require_response(inviter, "POST", "devices/retire", device=device_id)


class AlbumRounds:
    """Edits folders on paused devices. Each link uses a new file, so a file's ID identifies its link."""

    def __init__(self, household, generator):
        self.household, self.history, self.generator = household, household.history, generator
        self.client = Client(self.history, "albums", has_session=False)
        self.unused_file_ids = iter(household.file_ids["albums"])

    def read_albums(self, device):
        folders, pending = [], [("", [])]
        while pending:
            path, key = pending.pop()
            for entry in self.client.require_entries(device, path=path or "/"):
                child_path = f"{path}/{entry['name']}"
                if entry["type"] == "file":
                    next(item for item in folders if item["path"] == path)["links"].append(entry["id"])
                elif child_path not in RESERVED_PATHS:
                    rule = self.client.require_response(device, "GET", "stat", path=child_path)["rule"]
                    child_key = [*key, f"{entry['name'].split('~')[0]}|{rule}"]
                    folders.append({"id": entry["id"], "path": child_path, "key": child_key, "links": []})
                    pending.append((child_path, child_key))
        conflicts = self.client.require_entries(device, "conflicts")
        return {
            "folders": folders,
            "deleted": self.client.require_entries(device, "folders/deleted"),
            "conflicts": [item for item in conflicts if item["field"] in ("folder", "rule")],
        }

    def choose_operation(self, albums, previous):
        """Returns the operation for the model, and the arguments of its request."""
        choose, root = self.generator.choice, {"path": "", "key": []}
        action = choose(["create", "link", "link", "unlink", "move", "move", "rule", "delete", "restore", "resolve"])
        parent = choose([root, *(item for item in albums["folders"] if len(item["key"]) < 3)])
        name, rule = choose(FOLDER_NAMES), choose(FOLDER_RULES)
        if previous.get("action") == "delete" and self.generator.random() < 0.25:
            return {"action": "undo"}, ("POST", "folders/restore", {"id": previous["id"]}, {})
        if action == "restore" and albums["deleted"]:
            return {"action": action}, ("POST", "folders/restore", {"id": choose(albums["deleted"][:4])["id"]}, {})
        if action in ("resolve", "unlink") and albums["conflicts"]:
            conflict = choose(albums["conflicts"])
            keep, *discard = self.generator.sample([conflict["winner"], *conflict["losers"]], 2)
            operation = {"action": "resolve", "conflict": conflict, "keep": keep, "discard": discard}
            body = {"keep": keep["revision"], "discard": [leaf["revision"] for leaf in discard]}
            return operation, ("POST", "conflicts/resolve", body, {})
        if not albums["folders"] or (action in ("create", "restore", "resolve") and len(albums["folders"]) < 8):
            query = {"path": f"{parent['path']}/{name}", "exclusive": "true"}
            operation = {"action": "create", "new_key": [*parent["key"], f"{name}|"]}
            return operation, ("PUT", "folders", {"rule": ""}, query)
        folder = choose(albums["folders"])
        operation, query = {"action": action, "id": folder["id"], "key": folder["key"]}, {"path": folder["path"]}
        old_name, old_rule = folder["key"][-1].split("|")
        if action == "move":
            operation["new_key"] = [*parent["key"], f"{name}|{old_rule}"]
            return operation, ("PATCH", "folders", {"new_path": f"{parent['path']}/{name}"}, query)
        if action == "rule":
            operation["new_key"] = [*folder["key"][:-1], f"{old_name}|{rule}"]
            return operation, ("PATCH", "folders", {"rule": rule}, query)
        if action in ("delete", "create"):
            return {**operation, "action": "delete"}, ("DELETE", "folders", None, query)
        if action == "unlink" and folder["links"]:
            operation["file_id"] = choose(folder["links"])
        else:
            operation.update(action="link", file_id=next(self.unused_file_ids))
        body = {"folder": folder["path"], "ids": [operation["file_id"]]}
        return operation, ("POST", f"folders/{operation['action']}", body, {})

    def edit_albums(self, device):
        """Returns the steps: each has an operation, its status and the albums before and after it."""
        steps, before, operation = [], self.read_albums(device), {}
        for _ in range(self.generator.randint(1, 4)):
            operation, (method, route, body, query) = self.choose_operation(before, operation)
            request = self.client.send_request(device, method, route, body, **query)
            operation["request"] = f"{device.name}: {method} {route} {query} {body}"
            after = self.read_albums(device)
            steps.append({"operation": operation, "status": request["status"], "before": before, "after": after})
            before = after
        return steps

    def run_round(self, faults, fault_names, upgrades=False):
        devices, operator = self.household.devices, self.household.operator
        editors = self.generator.sample(devices, self.generator.randint(2, len(devices) - 1))
        for device in editors:
            operator.require_response(device, "POST", "sync/pause")
        steps = {device.name: self.edit_albums(device) for device in editors}
        for device in devices if upgrades else []:
            faults.apply_fault("upgrade", device)
        if offline_names := [name for name in fault_names if name in Faults.OFFLINE_NAMES]:
            faults.apply_fault(self.generator.choice(offline_names), self.generator.choice(editors))
        after_fault = {device.name: self.read_albums(device) for device in editors}
        if self.generator.random() < 0.5:
            includes_all = self.generator.choice(["true", "false"])
            if operator.send_request(editors[0], "GET", "bundle", all=includes_all)["status"] == 200:
                operator.send_request(editors[1], "POST", "bundle", operator.content)
        for device in editors:
            operator.require_response(device, "POST", "sync/resume")
        if fault_names:
            faults.apply_fault(self.generator.choice(fault_names), self.generator.choice(devices))
        self.household.wait_for_replication(editors, devices)
        merged = {device.name: self.read_albums(device) for device in devices}
        if not devices[0].command_prefix:  # An earlier release has known bugs.
            members = dict(steps=steps, after_fault=after_fault, merged=merged, upgrades=upgrades)
            self.history.record_event("album_round", **members)

    def restore_all_albums(self):
        """Restores each deleted folder, after renaming any folder that is in its way."""
        device = self.household.devices[0]
        for index in itertools.count():
            if not (deleted := self.client.require_entries(device, "folders/deleted")):
                break
            folder = min(deleted, key=lambda item: item["path"].count("/"))
            request = self.client.send_request(device, "POST", "folders/restore", {"id": folder["id"]})
            if request["status"] != 200:
                if not (match := re.match(r"folder (.*) already exists", request["response"]["detail"])):
                    raise Violation(f"restoring {folder} gets {request['response']}")
                self.client.require_response(device, "PATCH", "folders", {"name": f"Renamed{index}"}, path=match[1])
        self.history.record_event("album_restoration", albums=self.read_albums(device))


def read_final_state(household, device):
    client = Client(household.history, "final")
    tree, pending = {}, ["/Devices", "/Moved", "/Sequence/link"]
    while pending:
        path = pending.pop()
        for entry in client.require_entries(device, path=path):
            tree[f"{path}/{entry['name']}"] = [entry["type"], entry["id"], entry["revision"], entry["size"]]
            if entry["type"] == "directory":
                pending.append(f"{path}/{entry['name']}")
    notes = {
        file_id: client.send_request(device, "GET", "stat", id=file_id)["response"]
        for file_id in household.file_ids["notes"]
    }
    return {
        "tree": tree,
        "notes": {
            file_id: {"path": details.get("path"), "leaves": get_note_leaves(details) if "id" in details else None}
            for file_id, details in notes.items()
        },
        "conflicts": client.require_entries(device, "conflicts"),
        "missing": client.require_entries(device, "missing"),
        "digest": client.require_response(device, "GET", "status")["tree_digest"],
    }


def record_final_state(household, load):
    """Polls until the devices agree with each other and with the disks, for at most 60 s."""
    disk_files = {
        household.get_tree_path(path): path.stat().st_size
        for device in household.devices
        for path in device.volume.rglob("*")
        if path.is_file() and ".hometree" not in path.parts
    }
    note_paths = dict(zip(household.file_ids["notes"], map(household.get_tree_path, household.note_paths)))
    album_file_ids = household.file_ids["albums"]
    deadline = time.monotonic() + CONVERGENCE_TIMEOUT_S
    while True:
        states = {device.name: read_final_state(household, device) for device in household.devices}
        final = dict(states=states, disk_files=disk_files, note_paths=note_paths, album_file_ids=album_file_ids)
        if not any(check_final_state([{"kind": "final_state", **final}])) or time.monotonic() > deadline:
            break
        time.sleep(3)
    household.history.record_event("final_state", **final)
    for device in household.devices:
        household.operator.require_response(device, "POST", "verify")
        for view in ["tag", "folder", "link", *(f"disk:{name}" for name in DEVICE_NAMES)]:
            if not load.read_sequence(Client(household.history, "final"), device, view, 1000):
                raise Violation(f"{device.name} cannot list the view {view} after the last fault")


def record_history(arguments):
    history, generator = History(arguments.history_path), random.Random(arguments.seed)
    with Fixture() as fixture:
        household = Household(fixture, history, arguments.upgrade_from, arguments.file_system)
        load, faults = Load(household, arguments.seed), Faults(household, generator)
        rounds = AlbumRounds(household, generator)
        if not arguments.albums_only:
            load.start_clients()
        deadline = time.monotonic() + arguments.seconds
        try:
            if arguments.upgrade_from:
                while time.monotonic() < deadline - arguments.seconds / 2:
                    rounds.run_round(faults, [])
                rounds.run_round(faults, [], upgrades=True)
            while time.monotonic() < deadline:
                rounds.run_round(faults, [name for name in arguments.faults.split(",") if name])
            load.stop_clients()
            record_final_state(household, load)
            rounds.restore_all_albums()
        except Violation as violation:
            history.record_event("violation", message=str(violation))
        finally:
            load.is_stopped.set()
            for device in household.devices:
                shutil.copy(device.log_path, arguments.history_path.with_suffix(f".{device.name}.log"))


def select_events(events, *kinds):
    return [event for event in events if event["kind"] in kinds]


def list_fault_intervals(events, device_name, fault_names=None):
    times = [
        event["end"]
        for event in select_events(events, "fault_start", "fault_end")
        if event["device"] == device_name and (fault_names is None or event["name"] in fault_names)
    ]
    return list(zip(times[::2], [*times[1::2], float("inf")]))


def overlaps_interval(intervals, start, end):
    return any(first <= end and start <= last for first, last in intervals)


def check_responses(events):
    fault_intervals = {name: list_fault_intervals(events, name) for name in DEVICE_NAMES}
    # A reinstallation renames the device's directory until its volume is added again.
    reinstall_times = [event["end"] for event in select_events(events, "fault_start") if event["name"] == "reinstall"]
    for request in select_events(events, "request"):
        status, response, route = request["status"], request["response"], request["route"]
        label = f"{request['device']}: {request['method']} {route} {request['query']} at {request['start']:.1f}"
        has_fault = overlaps_interval(fault_intervals[request["device"]], request["start"] - 1, request["end"])
        if status is None:
            if not has_fault and route != "content":
                yield f"P2: no response outside a fault: {label}"
        elif "hometree-session" not in request["headers"]:
            yield f"no session token: {label}"
        elif status >= 400 and (response.get("status") != status or "code" not in response):
            yield f"no problem document: {label}: {response}"
        elif status == 500 or (status == 507 and (not has_fault or route in ("list", "stat"))):
            yield f"unexplained failure: {label}: {response}"
        elif route == "verify" and status == 200 and not response["ok"]:
            yield f"{label}: {response}"
        elif route == "list" and status == 404 and request["end"] < min(reinstall_times, default=float("inf")):
            yield f"a folder has vanished: {label}"
        elif has_fault or status < 400:
            continue
        elif route == "bundle":
            yield f"{label}: {response}"
        elif response["code"] == "replica_behind" and request["client"].startswith("reader"):
            yield f"a ready device refuses a client without a token: {label}"
        elif response["code"] == "owner_unreachable" and request["end"] - request["start"] > UNREACHABLE_TIMEOUT_S:
            yield f"P2: refusal after {request['end'] - request['start']:.1f} s: {label}"
    for event in select_events(events, "violation"):
        yield f"P4: {event['message']}"


def compute_natural_key(name):
    return [int(part) if part.isdigit() else part for part in re.split(r"(\d+)", name)]


def check_sequences(events):
    """A listing must have what its observer has seen, and each saved write before a write that it has seen."""
    writes = {write["marker"]: write for write in select_events(events, "sequence_write")}
    saved_writes = collections.defaultdict(list)
    for write in writes.values():
        if write["outcome"] == "saved":
            saved_writes[f"disk:{write['device']}" if write["view"] == "disk" else write["view"]].append(write)
    rollbacks = {name: list_fault_intervals(events, name, Faults.ROLLBACK_NAMES) for name in DEVICE_NAMES}
    last_indexes, seen_markers = collections.defaultdict(collections.Counter), collections.defaultdict(set)
    upgrade_times = [event["end"] for event in select_events(events, "fault_end") if event["name"] == "upgrade"]
    for read in select_events(events, "sequence_read"):
        if read["start"] < max(upgrade_times, default=0):
            continue  # The pages of bf24f69 took their tags from the newest snapshot.
        label = f"{read['client']} on {read['device']}, view {read['view']}, at {read['start']:.1f}"
        observer, counts = read["client"], collections.Counter(read["markers"])
        if not read["has_session"] and overlaps_interval(rollbacks[read["device"]], read["start"], read["end"]):
            continue  # A restored device cannot know that it is behind.
        if any(left >= right for left, right in itertools.pairwise(map(compute_natural_key, read["names"]))):
            yield f"unsorted or repeated names: {label}"
        for marker, count in counts.items():
            write = writes.get(marker)
            if not write or write["outcome"] == "refused":
                yield f"{marker} is listed, but was refused or never written: {label}"
            elif write["view"] == "tag" and count != 2:
                yield f"{marker} is on {count} of 2 files: {label}"
            elif write["view"] != "disk" or not rollbacks[write["device"]]:
                indexes = last_indexes[observer]
                indexes[write["device"]] = max(indexes[write["device"]], write["index"])
        expected = seen_markers[observer, read["view"]] | {
            write["marker"]
            for write in saved_writes[read["view"]]
            if write["index"] <= last_indexes[observer][write["device"]]
            or observer == "final"
            or (write["device"] == read["device"] and write["end"] < read["start"])
        }
        if absent := expected - counts.keys():
            yield f"P1, P3: {len(absent)} changes are absent, such as {min(absent)}: {label}"
        seen_markers[observer, read["view"]] |= counts.keys()


def check_notes(events):
    requests = [item for item in select_events(events, "request") if "note_file" in (item["context"] or {})]
    writes = [request for request in requests if request["method"] == "POST"]
    possible_values = {write["context"]["value"] for write in writes if get_outcome(write) != "refused"}
    superseded_revisions = collections.defaultdict(set)
    for request in requests:
        label = f"{request['device']}, {request['context']['note_file']}, at {request['start']:.1f}"
        if request["status"] != 200:
            continue
        if request["method"] == "POST":
            superseded_revisions[request["client"]] |= {leaf["revision"] for leaf in request["context"]["superseded"]}
            continue
        winner, losers = get_note_leaves(request["response"])
        for leaf in filter(None, [winner, *losers]):
            if leaf["value"] not in possible_values:
                yield f"the refused note {leaf['value']} is shown: {label}"
            if leaf["revision"] in superseded_revisions[request["client"]]:
                yield f"A2: the superseded note {leaf['value']} has returned: {label}"
            if winner["timestamp"] and parse_timestamp(leaf["timestamp"]) > parse_timestamp(winner["timestamp"]):
                yield f"the loser {leaf['value']} is newer than the winner: {label}"
    for final in select_events(events, "final_state"):
        notes = [note["leaves"] for note in final["states"]["nas"]["notes"].values() if note["leaves"]]
        leaves = [leaf for winner, losers in notes for leaf in [winner, *losers] if leaf]
        explained_values = {leaf["value"] for leaf in leaves} | {
            leaf["value"]
            for write in writes
            for leaf in write["context"]["superseded"]
            if get_outcome(write) != "refused" and leaf["value"] != write["context"]["value"]
        }
        for write in writes:
            if write["status"] == 200 and write["context"]["value"] not in explained_values:
                yield f"P1: the note {write['context']['value']} is gone, and no edit had seen it"
        for leaf in leaves:
            if any(leaf["revision"] in revisions for revisions in superseded_revisions.values()):
                yield f"A2: the superseded note {leaf['value']} is in the final state"


def parse_timestamp(text):
    """Returns a sort key. The API omits a fraction of zero."""
    return text.rstrip("Z")


def list_outage_intervals(events, device_name):
    """Returns the faults and pauses of a device, each extended by the time that redialing may take."""
    intervals, pause_start = list_fault_intervals(events, device_name), None
    for request in select_events(events, "request"):
        if request["device"] == device_name and request["route"] == "sync/pause":
            pause_start = pause_start or request["start"]
        elif request["device"] == device_name and request["route"] == "sync/resume" and request["status"] == 200:
            intervals.append((pause_start or request["start"], request["end"]))
            pause_start = None
    return [(start, end + RECONNECTION_TIMEOUT_S) for start, end in intervals]


def check_read_failures(events):
    outages = {name: list_outage_intervals(events, name) for name in DEVICE_NAMES}
    for request in select_events(events, "request"):
        # A replacement of the file may cause 409 or a short response.
        if request["route"] == "content" and request["status"] not in (200, 206, 409, None):
            intervals = outages[request["device"]] + outages[request["context"]["owner"]]
            if not overlaps_interval(intervals, request["start"], request["end"]):
                label = f"{request['device']}: {request['query']} at {request['start']:.1f}"
                yield f"a read fails outside any fault: {label}: {request['response']}"


def check_content(events):
    yield from check_read_failures(events)
    rollbacks = {name: list_fault_intervals(events, name, Faults.ROLLBACK_NAMES) for name in DEVICE_NAMES}
    sizes_by_revision = {}
    for request in select_events(events, "request"):
        if request["route"] != "content" or request["status"] not in (200, 206):
            continue
        context, label = request["context"], f"{request['device']}: {request['query']} at {request['start']:.1f}"
        size = request["response"]["size"] + context["offset"]
        expected = generate_content(context["owner"], size - CONTENT_BASE_SIZE)[context["offset"]:]
        expected_status = 206 if context["offset"] else 200
        if zlib.crc32(expected) != request["response"]["crc32"] or request["status"] != expected_status:
            yield f"P2: the bytes are of no version: {label}"
        if sizes_by_revision.setdefault(request["headers"]["hometree-revision"], size) != size:
            yield f"one revision has two contents: {label}"
        if size < context["size"] and not overlaps_interval(
            rollbacks[request["device"]], context["listed_at"], request["end"]
        ):
            yield f"the bytes are older than the listed version: {label}"


def build_album_model(albums):
    """Returns the links of each folder. A folder's key has the name and rule of each ancestor and of itself."""
    return {tuple(folder["key"]): set(folder["links"]) for folder in albums["folders"]}


def collect_links(model, prefix=()):
    return {link for key, links in model.items() if key[: len(prefix)] == prefix for link in links}


def apply_album_operation(model, operation):
    action, key, new_key = operation["action"], tuple(operation.get("key", ())), tuple(operation.get("new_key", ()))
    expected = collections.defaultdict(set)
    for folder_key, links in model.items():
        if not key or folder_key[: len(key)] != key or action in ("link", "unlink"):
            expected[folder_key] |= links
        elif action != "delete":
            expected[new_key + folder_key[len(key):]] |= links
    if action == "create":
        expected[new_key] = set()
    elif action in ("link", "unlink"):
        expected[key] ^= {operation["file_id"]}
    return dict(expected)


def check_album_step(step, previous_step):
    operation, before, after = step["operation"], build_album_model(step["before"]), build_album_model(step["after"])
    action = operation["action"]
    if step["status"] != 200:
        is_valid = step["before"] == step["after"] and action not in ("link", "unlink", "delete", "undo")
    elif action == "undo":
        # Restoring a deleted placeholder also returns the rule and links of its earlier deletion.
        is_valid = collect_links(after) >= collect_links(build_album_model(previous_step["before"]))
    elif action == "restore":
        is_valid = collect_links(after) >= collect_links(before)
    elif action == "resolve":
        conflict, keep = operation["conflict"], operation["keep"]
        if conflict["field"] == "folder" and keep["value"] is None:
            is_valid = collect_links(after) <= collect_links(before)
        elif conflict["field"] == "folder" and conflict["winner"]["value"] is None:
            is_valid = collect_links(after) >= collect_links(before)
        else:
            is_valid = after == before if keep == conflict["winner"] else collect_links(after) >= collect_links(before)
    else:
        # A deleted ancestor is shown only above a live folder, and leaves with it.
        expected, key = apply_album_operation(before, operation), tuple(operation.get("key", ()))
        placeholders = {key[:length] for length in range(1, len(key)) if expected.get(key[:length]) == set()}
        is_valid = all(
            after.get(item) == expected.get(item) or (item in placeholders and item not in after)
            for item in after.keys() | expected.keys()
        )
    if not is_valid:
        yield f"{operation['request']} got {step['status']} and changed {before} to {after}"


def check_album_merge(steps_by_device, merged):
    initial = build_album_model(next(iter(steps_by_device.values()))[0]["before"])
    finals = {name: build_album_model(steps[-1]["after"]) for name, steps in steps_by_device.items()}
    initial_links, merged_links = collect_links(initial), collect_links(merged)
    final_links = [collect_links(model) for model in finals.values()]
    saved_steps = [step for steps in steps_by_device.values() for step in steps if step["status"] == 200]
    operations = [step["operation"] for step in saved_steps]
    linked = {item["file_id"] for item in operations if item["action"] == "link"}
    unlinked = {item["file_id"] for item in operations if item["action"] == "unlink"}
    if lost := (set.intersection(*final_links) | (set.union(*final_links) & linked)) - merged_links:
        yield f"P1: the merge has lost the links {lost}"
    if revived := merged_links & unlinked:
        yield f"A2: the merge has revived the removed links {revived}"
    ever_shown = initial_links.union(*(collect_links(build_album_model(step["after"])) for step in saved_steps))
    if revived := merged_links - ever_shown:
        yield f"the merge shows the links {revived}, which no device had shown"
    for name, steps in steps_by_device.items():
        for step in (step for step in steps if step["operation"].get("file_id") in linked & merged_links):
            links = build_album_model(step["after"])[tuple(step["operation"]["key"])] & collect_links(finals[name])
            if absent := links - unlinked - merged_links:
                yield f"the folder lacks {absent} after the merge, despite {step['operation']['request']}"
    for name, model in finals.items():
        touched = set()
        for step in (step for other, steps in steps_by_device.items() if other != name for step in steps):
            for side, field in itertools.product(("before", "after"), ("key", "new_key")):
                touched |= collect_links(build_album_model(step[side]), tuple(step["operation"].get(field, ()))[:1])
        if revived := (initial_links - collect_links(model) - touched) & merged_links:
            yield f"{name} deleted the links {revived}, which no other device edited, and they have returned"


def check_folder_fields(steps_by_device, merged):
    """A name or rule that a device wrote must win or be a listed conflict. Folders are identified by their links."""

    def read_fields(albums):
        return {
            (link, field): value
            for folder in albums["folders"]
            for link in folder["links"]
            for field, value in zip(("folder", "rule"), folder["key"][-1].split("|"))
        }

    merged_fields = read_fields(merged)
    conflicting_values = {
        (conflict["field"], (leaf["value"] or "").split("/")[-1].split("~")[0])
        for conflict in merged["conflicts"]
        for leaf in [conflict["winner"], *conflict["losers"]]
    }
    for name, steps in steps_by_device.items():
        initial_fields = read_fields(steps[0]["before"])
        for key, value in read_fields(steps[-1]["after"]).items():
            is_written = initial_fields.get(key, value) != value
            if is_written and merged_fields.get(key, value) != value and (key[1], value) not in conflicting_values:
                yield f"{name} set {key} to {value!r}; it is {merged_fields[key]!r} without a conflict"


def check_restoration(events):
    """With every folder restored, each link that nobody removed must be shown."""
    operations = [
        request
        for request in select_events(events, "request")
        if request["client"] == "albums" and request["status"] == 200
    ]
    linked, unlinked = (
        {request["body"]["ids"][0] for request in operations if request["route"] == route}
        for route in ("folders/link", "folders/unlink")
    )
    for event in select_events(events, "album_restoration"):
        if differences := collect_links(build_album_model(event["albums"])) ^ (linked - unlinked):
            yield f"A1: with every folder restored, the links {differences} are absent or have returned"


def check_albums(events):
    yield from check_restoration(events)
    for index, event in enumerate(select_events(events, "album_round")):
        messages, merged = [], event["merged"]["nas"]
        for name, steps in event["steps"].items():
            for previous_step, step in itertools.pairwise([None, *steps]):
                messages += [] if event["upgrades"] else check_album_step(step, previous_step)
            if event["after_fault"][name] != steps[-1]["after"]:
                messages.append(f"P1: the albums of the paused {name} changed without an edit")
        if any(albums != merged for albums in event["merged"].values()):
            messages.append("devices with the same changes show different albums")
        if not event["upgrades"]:
            messages += check_album_merge(event["steps"], build_album_model(merged))
            messages += check_folder_fields(event["steps"], merged)
        yield from (f"{message} (round {index})" for message in messages)


def check_final_state(events):
    for final in select_events(events, "final_state"):
        expected = final["states"]["nas"]
        for name, state in final["states"].items():
            if members := [member for member in state if state[member] != expected[member]]:
                yield f"P4: {name} and nas differ in {members}"
        tree = expected["tree"]
        files = {path: item[3] for path, item in tree.items() if item[0] == "file" and path.startswith("/Devices")}
        if differences := files.items() ^ final["disk_files"].items():
            yield f"the tree differs from the disks in {sorted(differences)[:5]}"
        for file_id, path in final["note_paths"].items():
            if expected["notes"][file_id]["path"] != path:
                yield f"A3: {file_id} is at {expected['notes'][file_id]['path']}, expected {path}"
        if sum(path.startswith("/Moved/") for path in tree) != NOTE_FILE_COUNT or expected["missing"]:
            yield "A3: a moved file has left its album, or is listed as missing"
        if changed_ids := set(final["album_file_ids"]) - {item[1] for item in tree.values()}:
            yield f"{len(changed_ids)} untouched files have new IDs"


def check_history(path):
    events = [json.loads(line) for line in path.read_text().splitlines()]
    print("events:", dict(collections.Counter(event["kind"] for event in events)))
    print("faults:", dict(collections.Counter(event["name"] for event in select_events(events, "fault_start"))))
    print("statuses:", dict(collections.Counter(event["status"] for event in select_events(events, "request"))))
    violation_count = 0
    for check in (check_responses, check_sequences, check_notes, check_content, check_albums, check_final_state):
        messages = list(check(events))
        print(f"{check.__name__}: {len(messages)} violations", *messages[:8], sep="\n    ")
        violation_count += len(messages)
    return violation_count


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history_path", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--faults", default=",".join(Faults.NAMES), help="comma-separated; empty for none")
    parser.add_argument("--upgrade-from", metavar="CHECKOUT", help="run the first half on this earlier release")
    parser.add_argument("--file-system", choices=["ext4", "xfs"], default="ext4", help="omit write_error with xfs")
    parser.add_argument("--albums-only", action="store_true", help="omit the other workloads, for more rounds")
    parser.add_argument("--check-only", action="store_true", help="check an existing history")
    arguments = parser.parse_args()
    if "PEER_PORT_RANGE" in os.environ:
        first_port, last_port = map(int, os.environ["PEER_PORT_RANGE"].split("-"))
        network_support.PEER_PORTS = range(first_port, last_port + 1)
    try:
        if not arguments.check_only:
            record_history(arguments)
        return 1 if check_history(arguments.history_path) else 0
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
