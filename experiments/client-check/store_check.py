#!/usr/bin/env python3
"""Checks that a device without a peer keeps every note, in a store of over 60 MB whose files are damaged.

Notes are overwritten while one fault at a time is injected. Damage alternates between the two copies, so a copy that
was not repaired loses notes. Where both are damaged, different values are.
After each fault all notes are read, every other time from a rebuilt index.
"""

import argparse
import base64
import itertools
import os
import random
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from checks import describe_request, is_refused
from core_support import flip_bit, list_entries
from history import Event, Recorder, run_check, select_events
from household import wait_until
from network_support import Fixture, simulate_power_loss
from workload import occupy_disk, record_request, repeat_request, request_json

FAULTS = ["flip_bit", "truncate_file", "delete_file", "damage_running", "damage_both_copies", "power_loss", "full_disk"]
DIRECTORY = "/Devices/nas/disk"
FILE_COUNT, REQUEST_NOTE_COUNT, NOTE_BYTES = 5000, 20, 12_000


def generate_note(number: int, file_id: str) -> str:
    return f"{number} {base64.b64encode(random.Random(f'{number} {file_id}').randbytes(NOTE_BYTES)).decode()}"


class Scenario:
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        self.recorder, self.numbers, self.write_lock = recorder, itertools.count(), threading.Lock()
        self.disk = fixture.create_file_system("state", size_bytes=2 << 30)
        self.device = fixture.start_device("nas", home=self.disk.mount_point / "home", heap_size="768m")
        self.store_names, self.rebuilds_index = itertools.cycle(["store", "store-mirror"]), itertools.cycle([1, 0])
        (fixture.root / "disk").mkdir()
        for index in range(FILE_COUNT):
            (fixture.root / f"disk/{index}").touch()
        self.device.add_volume(fixture.root / "disk")
        self.ids = [entry["id"] for entry in list_entries(self.device, path=DIRECTORY)]
        for start in range(0, FILE_COUNT, REQUEST_NOTE_COUNT):
            self.write_notes(self.ids[start:start + REQUEST_NOTE_COUNT])

    def write_notes(self, ids: list[str]) -> None:
        with self.write_lock, record_request(self.recorder, "write", client="nas", ids=ids,
                                             number=next(self.numbers)) as event:
            edits = [{"id": file_id, "set": {"note": generate_note(event["number"], file_id)}} for file_id in ids]
            request_json(self.device, "POST", "edits", {"edits": edits})

    def record_notes(self) -> None:
        """Records the number of each file's note, or None if its bytes are wrong."""
        with self.write_lock, record_request(self.recorder, "notes", client="nas") as event:
            event["numbers"] = {}
            for file_id in self.ids:
                note = repeat_request(self.device, "GET", "stat", id=file_id)["attributes"].get("note", "0")
                number = int(note.split()[0])
                event["numbers"][file_id] = number if note == generate_note(number, file_id) else None

    def select_file(self, store_name: str, generator: random.Random) -> Path:
        """Chooses the kind of file first, so that a few tables are damaged as often as many blob files."""
        paths_by_kind = [[path for path in sorted((self.device.home / store_name).glob(pattern))
                          if path.exists() and path.stat().st_size] for pattern in ("*.sst", "*.blob", "*.blob")]
        return generator.choice(generator.choice(list(filter(None, paths_by_kind))))

    def damage_file(self, name: str, generator: random.Random) -> str:
        path = self.select_file(next(self.store_names), generator)
        size = path.stat().st_size
        offset = generator.choice([generator.randrange(size)] * 3 + [generator.randrange(30), size - 10])
        if name == "delete_file":
            path.unlink()
        else:
            (os.truncate if name == "truncate_file" else flip_bit)(path, offset)
        return f"{name} {path.relative_to(self.device.home)} at {offset} of {size}"

    def damage_both_copies(self, generator: random.Random) -> list[str]:
        """Two random bits are in one value with a probability of under 1%, which P1 would excuse."""
        return [self.damage_file("flip_bit", generator) for _ in range(2)]

    def list_problems(self) -> list[str]:
        return repeat_request(self.device, "POST", "verify")["problems"]

    def inject_fault(self, name: str, generator: random.Random) -> None:
        with self.recorder.record_event("fault", fault=name, target="nas") as event:
            if name == "full_disk":
                with occupy_disk(self.disk.mount_point, generator.choice([0, 3_000_000, 8_000_000])):
                    time.sleep(5)
            elif name == "damage_running":
                with self.write_lock:
                    time.sleep(2)  # Compactions end, and delete no more files.
                    event["damage"] = self.damage_file(generator.choice(FAULTS[:3]), generator)
                time.sleep(2)
            else:
                simulate_power_loss([self.disk] if name == "power_loss" else [], [self.device])
                if name == "damage_both_copies":
                    event["damage"] = self.damage_both_copies(generator)
                elif name != "power_loss":
                    event["damage"] = self.damage_file(name, generator)
                if next(self.rebuilds_index):
                    shutil.rmtree(self.device.home / "index", ignore_errors=True)
                self.device.start_process()
            # The first one may find the damage.
            event["problems"] = [self.list_problems() for _ in range(2)]
            if name == "damage_both_copies":
                # The device restarts itself to rebuild the store, and until then still reports the damage.
                wait_until(lambda: not self.list_problems())
                event["problems"].append(self.list_problems())
                repeat_request(self.device, "POST", "sync/accept-stale")
        self.record_notes()
        for directory in self.device.home.glob("store*.damaged-*"):
            shutil.rmtree(directory)


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario = Scenario(fixture, recorder)
    recorder.start_loop(
        "writer", lambda generator: scenario.write_notes(generator.sample(scenario.ids, REQUEST_NOTE_COUNT)), 0.3)
    recorder.start_faults("nas", arguments.faults, scenario.inject_fault, 2)
    recorder.stop_load(arguments.seconds)
    scenario.device.kill_process()
    shutil.rmtree(scenario.device.home / "index")
    scenario.device.start_process()
    scenario.record_notes()


def check_notes(events: list[Event]) -> Iterator[str]:
    """P1: each note is the last acknowledged one, or a later one with an unknown outcome."""
    allowed_numbers: dict[str, set[int]] = {}
    for event in events:
        if event["kind"] == "write" and not is_refused(event):
            for file_id in event["ids"]:
                allowed_numbers[file_id] = {event["number"], *(allowed_numbers[file_id] if "error" in event else ())}
        elif event["kind"] == "notes":
            wrong_ids = [key for key, numbers in allowed_numbers.items() if event["numbers"].get(key) not in numbers]
            if wrong_ids:
                yield f"{describe_request(event)}: {len(wrong_ids)} notes are wrong; that of {wrong_ids[0]} is " \
                      f"{event['numbers'].get(wrong_ids[0])}, expected one of {allowed_numbers[wrong_ids[0]]}"


def check_repairs(events: list[Event]) -> Iterator[str]:
    """A second `verify` finds nothing; if both copies were damaged, one within 60 s."""
    for fault in select_events(events, "fault"):
        if fault["problems"][-1]:
            yield f"after {fault['fault']} at {fault['start']} s ({fault.get('damage')}): {fault['problems']}"


if __name__ == "__main__":
    run_check(__doc__, run_scenario, FAULTS, [check_notes, check_repairs])
