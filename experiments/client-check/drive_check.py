#!/usr/bin/env python3
"""Checks a backup on a travel drive, and when its versions expire.

The laptop's documents change and are copied, while the drive is pulled and moves between two hosts that fail. Then
clocks are wrong or advance, and most documents are overwritten. After each step every copied state must be restored
exactly. Versions may expire only at the last one: the retention has passed, and the host has accepted the overwrite.
"""

import argparse
import datetime
import itertools
import random
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from backup_check import hash_files
from checks import describe_request
from history import Event, Recorder, find_faults, run_check, select_events
from household import wait_for_convergence, wait_until
from network_support import Device, Fixture, run_command
from workload import (
    RequestFailure,
    generate_content,
    occupy_disk,
    record_request,
    repeat_request,
    request_json,
    wait_for_replication,
)

FAULTS = ["pull_drive", "move_drive", "full_drive", "kill_host", "restore_host", "wipe_host", "kill_source"]
DOCUMENTS, DRIVE = "/Devices/laptop/docs", "/Devices/travel"
DOCUMENT_COUNT, EDITED_DOCUMENT_COUNT = 150, 20
KEEP_DAYS, DAY_S = 5, 86_400
EXPIRY_DELAY_S = 8
RECOVERY_SLACK_S = 20


class Scenario:
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        self.recorder, self.root, self.numbers = recorder, fixture.root, itertools.count()
        self.drive, self.clock_offset_s, self.copied_times = fixture.create_file_system("drive"), 0, []
        self.laptop = fixture.start_device("laptop", clock_offset_s=0)
        self.host, self.other_host = (fixture.start_device(name, self.laptop, 0) for name in ("nas", "desktop"))
        self.devices = [self.laptop, self.host, self.other_host]
        self.separate_mounts(fixture)
        self.documents = [self.root / f"docs/{index % 7}/{index}.txt" for index in range(DOCUMENT_COUNT)]
        self.write_documents(self.documents)
        self.laptop.add_volume(self.root / "docs")
        for _ in range(2):
            self.move_drive()
            self.add_drive()
            wait_for_convergence(*self.devices)
        self.host.call_api("PUT", "backups", path=DOCUMENTS, to=DRIVE, keep_days=KEEP_DAYS)
        self.copy_documents([])
        for device in self.host, self.other_host:
            device.kill_process()
            self.back_up_state(device)

    def separate_mounts(self, fixture: Fixture) -> None:
        """Restarts each host in a mount namespace in which only its own directory can hold the drive."""
        media = self.root / "media"
        for device in self.host, self.other_host:
            (media / device.name / "drive").mkdir(parents=True)
        run_command("mount", "--bind", "--make-shared", media, media)
        fixture.callback(run_command, "umount", "--lazy", media)
        fixture.callback(self.drive.unmount_image)
        for device in self.host, self.other_host:
            fixture.callback(device.kill_process)
        for device, other in itertools.permutations([self.host, self.other_host]):
            device.command_prefix = ["unshare", "--mount", "--propagation", "slave", "sh", "-ec",
                                     'mount -t tmpfs tmpfs "$0"; exec "$@"', media / other.name]
            device.kill_process()
            device.start_process()

    def back_up_state(self, device: Device) -> None:
        shutil.rmtree(self.root / f"{device.name}-backup", ignore_errors=True)
        shutil.copytree(device.home, self.root / f"{device.name}-backup")
        device.start_process()

    def add_drive(self) -> None:
        path = self.drive.mount_point / "vault"
        path.mkdir(exist_ok=True)
        repeat_request(self.host, "POST", "volumes",
                       {"path": str(path), "name": "travel", "portable": True, "managed": True})
        repeat_request(self.host, "POST", "volumes/rescan")

    def pull_drive(self) -> None:
        """Drops the unsynced writes. The host may keep descriptors, so the drive continues as a copy of its image."""
        self.drive.drop_unsynced_writes()
        run_command("umount", "--lazy", self.drive.mount_point)
        self.drive.is_mounted = False
        copy_path = self.root / "copy.img"
        run_command("cp", "--sparse=always", self.drive.image_path, copy_path)
        copy_path.replace(self.drive.image_path)

    def attach_drive(self) -> None:
        self.drive.mount_point = self.root / "media" / self.host.name / "drive"
        self.drive.mount_image()

    def move_drive(self) -> None:
        self.pull_drive()
        self.host, self.other_host = self.other_host, self.host
        self.attach_drive()

    def write_documents(self, paths: list[Path], size: int = 5000) -> None:
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(generate_content(str(next(self.numbers)), size))

    def run_round(self, generator: random.Random) -> None:
        """Overwrites too few different documents to suspend the expiry, and adds one that takes time to copy."""
        self.write_documents([self.root / f"docs/videos/{next(self.numbers)}.bin"], 3_000_000)
        self.copy_documents(generator.sample(self.documents[:EDITED_DOCUMENT_COUNT], 2))

    def copy_documents(self, overwritten_paths: list[Path], is_required: bool = False) -> None:
        """Records the documents' state if `backup wait` says that all of it is copied."""
        self.write_documents(overwritten_paths)
        with record_request(self.recorder, "copy", client="laptop", is_required=is_required) as event:
            request_json(self.laptop, "POST", "volumes/rescan")
            result = self.laptop.run_cli("backup", "wait", check=False)
            if result.returncode:
                raise RequestFailure(f"status_{result.returncode}", result.stderr)
            now = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=self.clock_offset_s)
            event.update(time=now.isoformat(), files={
                name: digest for name, digest in hash_files(self.root / "docs").items() if name[0] != "."})
            self.copied_times.append(event["time"])

    def inject_fault(self, name: str, generator: random.Random) -> None:
        device = self.laptop if name == "kill_source" else self.host
        with self.recorder.record_event("fault", fault=name, target=device.name):
            if name == "move_drive":
                self.move_drive()
            elif name == "pull_drive":
                self.pull_drive()
                time.sleep(generator.uniform(0, 5))
                self.attach_drive()
            elif name == "full_drive":
                with occupy_disk(self.drive.mount_point, generator.choice([0, 2_000_000])):
                    time.sleep(generator.uniform(4, 9))
            elif name == "wipe_host":
                self.wipe_host()
            else:
                device.kill_process()
                if name == "restore_host":
                    shutil.rmtree(device.home)
                    shutil.copytree(self.root / f"{device.name}-backup", device.home)
                device.start_process()

    def wipe_host(self) -> None:
        device_id = self.host.get_status()["device_id"]
        self.host.kill_process()
        shutil.rmtree(self.host.home)
        wait_until(lambda: self.host.name not in self.laptop.list_connected_peers())
        self.host.run_cli("join", repeat_request(self.laptop, "POST", "invitations")["code"], "--name", self.host.name)
        self.host.start_process()
        self.add_drive()
        repeat_request(self.laptop, "POST", "devices/retire", device=device_id)
        self.host.kill_process()
        self.back_up_state(self.host)

    def set_clocks(self, offset_days: int, *devices: Device) -> None:
        """Restarts `devices`, each of which then publishes its date and, as the host, looks for expired versions."""
        for device in devices:
            device.kill_process()
            device.set_clock_offset(offset_days * DAY_S)
            device.start_process()
        if self.laptop in devices:
            self.clock_offset_s = offset_days * DAY_S
        for device in devices:
            wait_for_replication(device, self.devices)

    def read_report(self) -> dict:
        return repeat_request(self.host, "GET", "backups")["backups"][0]

    def record_step(self, name: str, is_suspended: bool, may_expire: bool = False) -> None:
        """Restores the first copied state, the last two and a random one."""
        time.sleep(EXPIRY_DELAY_S)
        report = self.read_report()
        self.recorder.add_event("report", step=name, report=report, is_suspended=is_suspended, may_expire=may_expire)
        middle_time = random.Random(name).choice(self.copied_times)
        for copied_time in sorted({self.copied_times[0], middle_time, *self.copied_times[-2:]}):
            output_directory = self.root / "restored"
            result = self.other_host.run_cli(
                "backup", "restore", DOCUMENTS, output_directory, "--before", copied_time, check=False)
            self.recorder.add_event(
                "restore", step=name, time=copied_time, status=result.returncode, output=result.stderr[-300:],
                files=hash_files(output_directory), may_expire=may_expire and copied_time != self.copied_times[-1])
            shutil.rmtree(output_directory, ignore_errors=True)

    def record_remote_commands(self) -> None:
        for method, route, query in (("POST", "backups/accept", {}), ("DELETE", "backups", {"delete_copies": "true"}),
                                     ("PUT", "backups", {"to": DRIVE, "keep_days": 1})):
            with record_request(self.recorder, "remote_command", client=self.other_host.name, route=route):
                request_json(self.other_host, method, route, path=DOCUMENTS, **query)

    def run_expiry_steps(self) -> None:
        wait_for_convergence(*self.devices)
        self.copy_documents([], is_required=True)
        self.record_step("the faults have ended", is_suspended=False)
        self.set_clocks(400, self.host)
        self.record_step("the host's clock is 400 days ahead", is_suspended=False)
        self.set_clocks(-400, self.host)
        self.copy_documents(self.documents[-2:], is_required=True)
        self.set_clocks(2, *self.devices)
        self.record_step("the host's clock was 400 days behind, and 2 days have passed", is_suspended=False)
        self.copy_documents(self.documents[:DOCUMENT_COUNT * 3 // 5], is_required=True)
        self.move_drive()
        self.set_clocks(4 * KEEP_DAYS, *self.devices)
        self.record_remote_commands()
        self.record_step("most files were overwritten, the drive has moved, and 18 days have passed", is_suspended=True)
        repeat_request(self.host, "POST", "backups/accept")
        wait_until(lambda: not self.read_report()["version_count"], 30)
        self.record_step("the host has accepted the overwrite", is_suspended=False, may_expire=True)


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario = Scenario(fixture, recorder)
    recorder.start_loop("documents", scenario.run_round, 2)
    recorder.start_faults("devices", arguments.faults, scenario.inject_fault, 7)
    recorder.stop_load(arguments.seconds)
    scenario.run_expiry_steps()


def check_restores(events: list[Event]) -> Iterator[str]:
    """Each copied state is restored exactly. Once its versions may have expired, a restore may also fail."""
    for restore in select_events(events, "restore"):
        copy = select_events(events, "copy", time=restore["time"])[0]
        differences = set(copy["files"].items()) ^ set(restore["files"].items())
        if (differences or restore["status"]) and not (restore["may_expire"] and restore["status"]):
            yield f"after {restore['step']}, the restore of the {describe_request(copy)} exited with " \
                  f"{restore['status']} and differs in {sorted(dict(differences))[:5]}: {restore['output']}"


def check_expiry(events: list[Event]) -> Iterator[str]:
    """Only a large overwrite suspends the expiry, only the host ends that, and the versions then expire."""
    for event in select_events(events, "report"):
        report = event["report"]
        if report["expiry_suspended"] != event["is_suspended"] or bool(report["version_count"]) == event["may_expire"] \
                or (report["state"], report["keep_days"], report["damaged_count"]) != ("current", KEEP_DAYS, 0):
            yield f"after {event['step']}, the report is {report}"
    for command in select_events(events, "remote_command"):
        if command.get("error") != "forbidden":
            yield f"{describe_request(command)} of {command['route']} was not forbidden"


def check_copies(events: list[Event]) -> Iterator[str]:
    """A copy fails only near a fault."""
    for copy in select_events(events, "copy"):
        if "error" in copy and (copy["is_required"] or not find_faults(events, copy, RECOVERY_SLACK_S)):
            yield describe_request(copy)


if __name__ == "__main__":
    run_check(__doc__, run_scenario, FAULTS, [check_restores, check_expiry, check_copies])
