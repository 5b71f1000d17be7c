#!/usr/bin/env python3
"""Checks the stored sums, clutter and trigram indexes, and the states of a device, while state directories fail.

The NAS has 240,000 files, which change in rounds. After each round, `du` and searches on all three devices must equal
what the disk gives, or be refused. Meanwhile each device writes and lists. No rollback excuses a listing that goes
back: a restored, wiped or doubly damaged device must catch up before it answers.
"""

import argparse
import contextlib
import random
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from checks import COMMON_CHECKS, describe_request, is_failure
from core_support import flip_bit, stop_process
from history import Event, Recorder, find_faults, run_check, select_events
from household import wait_for_convergence, wait_until
from library import Library, summarize_paths
from network_support import Device, Fixture, run_command, simulate_power_loss
from phone_support import enable_lan_listener
from workload import (
    SLOT_COUNT,
    Member,
    block_disk,
    occupy_disk,
    record_convergence,
    record_request,
    repeat_request,
    request_json,
    wait_for_replication,
)

RUNNING_FAULTS = ["freeze", "cut_off", "full_disk", "block_disk", "damage_mapped_index"]
ROLLBACK_FAULTS = ["restore", "wipe", "damage_both_stores"]
FAULTS = ["kill", "power_loss", "stop", "damage_index", *RUNNING_FAULTS, *ROLLBACK_FAULTS]
ROUND_QUERY_COUNT = 8
COMPACTED_ROUND = 3
RECOVERY_SLACK_S = 10


def flip_bits(paths: list[Path], generator: random.Random, bit_count: int) -> None:
    """Chooses files by their allocated size. A running device may delete one meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        sizes = [min(path.stat().st_size, path.stat().st_blocks * 512) for path in paths]
        for path, size in generator.choices(list(zip(paths, sizes)), sizes, k=bit_count) if any(sizes) else []:
            flip_bit(path, generator.randrange(size))


class Scenario:
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        self.recorder, self.root, self.round_count = recorder, fixture.root, 0
        self.disks = {name: fixture.create_file_system(name) for name in ("nas", "desktop", "laptop")}
        (self.root / "library").mkdir()
        run_command("mount", "-t", "tmpfs", "tmpfs", self.root / "library")
        fixture.callback(run_command, "umount", "--lazy", self.root / "library")
        self.library = Library(self.root / "library", random.Random(recorder.seed))
        self.nas = fixture.start_device("nas", home=self.root / "nas/home")
        self.devices = [self.nas, *(fixture.start_device(name, self.nas, home=self.root / name / "home")
                                    for name in ("desktop", "laptop"))]
        self.members = [Member(recorder, device, self.root) for device in self.devices]
        self.members[0].create_files("slots", SLOT_COUNT)
        for member in self.members:
            member.device.add_volume(member.volume)
        self.nas.add_volume(self.library.root)
        wait_for_convergence(*self.devices)
        for device in self.devices:
            device.call_api("GET", "du")
            self.back_up_state(device)
        wait_for_convergence(*self.devices)

    def back_up_state(self, device: Device) -> None:
        """The copy is paused, so that a restored device starts without a peer."""
        enable_lan_listener(device)
        device.call_api("POST", "sync/pause")
        stop_process(device)
        shutil.rmtree(self.root / f"{device.name}-backup", ignore_errors=True)
        shutil.copytree(device.home, self.root / f"{device.name}-backup")
        device.start_process()
        repeat_request(device, "POST", "sync/resume")

    def run_round(self, generator: random.Random) -> None:
        self.round_count += 1
        with self.members[0].write_lock, self.recorder.record_event("round", client="nas"):
            self.library.change_files(generator)
            if self.round_count == COMPACTED_ROUND:
                self.library.touch_files()
            repeat_request(self.nas, "POST", "volumes/rescan")
            self.session = repeat_request(self.nas, "GET", "list", path="/")["session"]
        self.record_answers(generator, "answer")

    def record_answers(self, generator: random.Random, kind: str) -> None:
        for _ in range(ROUND_QUERY_COUNT):
            route, query, expected = self.library.create_query(generator)
            for device in self.devices:
                with record_request(self.recorder, kind, client=device.name, query=query, expected=expected) as event:
                    page = request_json(device, "GET", route, session=self.session, **query)
                    if route == "search":
                        page = {"clutter_count": 0, **page, **summarize_paths([row["path"] for row in page["entries"]])}
                    event["actual"] = {name: page[name] for name in expected}
            time.sleep(0.2)

    def inject_fault(self, name: str, generator: random.Random) -> None:
        member = self.members[-1] if name == "wipe" else generator.choice(self.members)
        with self.recorder.record_event("fault", fault=name, target=member.name):
            if name in RUNNING_FAULTS:
                self.disturb_device(member.device, name, generator)
            elif name in ROLLBACK_FAULTS:
                with member.write_lock:
                    wait_for_replication(member.device, self.devices)
                    self.roll_back_device(member, name, generator)
            else:
                self.restart_device(member.device, name, generator)
            repeat_request(member.device, "GET", "list", path="/")

    def disturb_device(self, device: Device, name: str, generator: random.Random) -> None:
        with contextlib.ExitStack() as undo:
            if name == "freeze":
                device.process.send_signal(signal.SIGSTOP)
                undo.callback(device.process.send_signal, signal.SIGCONT)
            elif name == "cut_off":
                device.call_api("POST", "sync/pause")
                undo.callback(device.call_api, "POST", "sync/resume")
            elif name == "damage_mapped_index":
                flip_bits(sorted((device.home / "index").iterdir()), generator, 20)
            else:
                undo.enter_context((occupy_disk if name == "full_disk" else block_disk)(device.home.parent))
            time.sleep(generator.uniform(4, 9))

    def restart_device(self, device: Device, name: str, generator: random.Random) -> None:
        if name == "stop" or (name == "damage_index" and generator.random() < 0.5):
            stop_process(device)
        else:
            simulate_power_loss([self.disks[device.name]] if name == "power_loss" else [], [device])
        if name == "damage_index":
            flip_bits(sorted((device.home / "index").iterdir()), generator, generator.choice([1, 20]))
        device.start_process()

    def roll_back_device(self, member: Member, name: str, generator: random.Random) -> None:
        device = member.device
        device_id = device.get_status()["device_id"]
        device.kill_process()
        if name == "damage_both_stores":
            for store_name in "store", "store-mirror":
                for pattern in "*.sst", "*.blob", "*.log":
                    flip_bits(sorted((device.home / store_name).glob(pattern)), generator, 3)
            device.start_process()
            return
        shutil.rmtree(device.home)
        if name == "restore":
            shutil.copytree(self.root / f"{device.name}-backup", device.home)
            device.start_process()
            self.record_admissions(device)
            repeat_request(device, "POST", "sync/resume")
            return
        wait_until(lambda: device.name not in self.nas.list_connected_peers())
        device.run_cli("join", repeat_request(self.nas, "POST", "invitations")["code"], "--name", device.name)
        device.start_process()
        repeat_request(device, "POST", "volumes", {"path": str(member.volume), "name": member.volume.name})
        repeat_request(self.nas, "POST", "devices/retire", device=device_id)
        self.back_up_state(device)

    def record_admissions(self, device: Device) -> None:
        """Asks a restored device that has met no peer to pair a client, during and after its first 1.5 s."""
        for _ in range(2):
            with record_request(self.recorder, "admission", client=device.name):
                request_json(device, "POST", "lan/clients", {"name": "phone"})
            time.sleep(2)


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario = Scenario(fixture, recorder)
    for member in scenario.members:
        member.start_clients()
    recorder.start_loop("library", scenario.run_round, 0.5)
    recorder.start_faults("devices", arguments.faults, scenario.inject_fault, 4)
    recorder.stop_load(arguments.seconds)
    record_convergence(recorder, scenario.members)
    scenario.record_answers(random.Random(arguments.seed), "final_answer")
    for device in scenario.devices:
        with record_request(recorder, "verify", client=device.name) as event:
            event["problems"] = request_json(device, "POST", "verify")["problems"]


def check_answers(events: list[Event]) -> Iterator[str]:
    """Each `du` and search equals the disk. At the end none is refused, and the store and the index agree."""
    for answer in select_events(events, "answer", error=None) + select_events(events, "final_answer"):
        if answer.get("actual") != answer["expected"]:
            yield f"{describe_request(answer)}: {answer['query']} gave {answer.get('actual')}; " \
                  f"expected {answer['expected']}"
    for report in select_events(events, "verify"):
        if report.get("problems") != []:
            yield f"{describe_request(report)} reports {report.get('problems')}"


def is_explained(request: Event, events: list[Event]) -> bool:
    faults = find_faults(events, request, RECOVERY_SLACK_S)
    if request["kind"] == "answer" and request["error"] == "replica_behind":
        # Its token can name the changes of any device, which may take over 1.5 s to apply.
        return True
    names = {fault["fault"] for fault in faults if fault["target"] == request["client"]}
    # Damage is found when a block is first read.
    is_damaged = any(fault["fault"].startswith("damage_") and fault["target"] == request["client"]
                     for fault in find_faults(events, request, 130))
    return {
        "no_response": bool(names - set(RUNNING_FAULTS)) or is_damaged,
        "unauthorized": "wipe" in names,
        "replica_behind": bool(names - set(RUNNING_FAULTS)) or is_damaged,
        "damaged_data": is_damaged,
        "storage_failure": request["kind"] == "write" and bool(names & {"full_disk", "power_loss"}),
    }.get(request["error"], False)


def check_errors(events: list[Event]) -> Iterator[str]:
    """P2: only a fault of the device itself explains an error. A device that is cut off or full still lists."""
    for request in events:
        if request["kind"] in ("list", "write", "answer") and is_failure(request) and not is_explained(request, events):
            yield describe_request(request)


def check_admissions(events: list[Event]) -> Iterator[str]:
    """A restored device, which may lack a retirement or a revocation, pairs no client before it has met a peer."""
    for admission in select_events(events, "admission"):
        if admission.get("error") != "replica_behind":
            yield f"{describe_request(admission)} was not refused with replica_behind"


if __name__ == "__main__":
    run_check(__doc__, run_scenario, FAULTS, [*COMMON_CHECKS, check_answers, check_errors, check_admissions])
