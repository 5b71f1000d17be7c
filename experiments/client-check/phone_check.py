#!/usr/bin/env python3
"""Checks the promises for three phones, each a Chromium with two tabs, and three members with LAN listeners.

All of them write and list. Phones also edit notes, read files that change, and keep a directory offline. A tablet
is limited to three folders. Each phone has one fault at a time, and so has the set of members.
"""

import argparse
import concurrent.futures
import contextlib
import functools
import itertools
import random
import shutil
import signal
import time
from collections.abc import Iterator

from checks import COMMON_CHECKS, describe_request, is_refused, is_visible, select_listings
from history import Event, Recorder, find_faults, run_check, select_events
from household import wait_for_convergence, wait_until
from network_support import Fixture
from phone_client import BACKLOG_FOLDER, NOTE_DIRECTORY, TRIP_DIRECTORY, LimitedPhoneClient, PhoneClient
from phone_support import HOST_NAME, find_free_port, send_signal
from tree_changes import SEARCHES, TreeChanges
from workload import (
    SLOT_COUNT,
    Member,
    VersionedFile,
    block_disk,
    occupy_disk,
    record_convergence,
    wait_for_replication,
)

PHONE_FAULTS = ["kill_phone", "freeze_phone", "disconnect_phone", "stall_phone", "slow_phone", "interrupt_deltas",
                "fill_storage", "damage_storage"]
MEMBER_FAULTS = ["kill_member", "freeze_member", "pause_member", "restore_member", "restore_unsynced_member", "backlog",
                 "large_backlog", "fill_member_disk", "block_member_disk"]
PAIRED_MEMBERS = {"phone1": "nas", "phone2": "nas", "phone3": "desktop"}
# The page polls the status every 1.5 s, with a timeout of 5 s.
STATUS_SLACK_S = 10
LISTING_DEADLINE_S = 10
# A phone stores rows in blocks of 8,192 IDs, and sorts a listing of more rows by an index.
ARCHIVE_FILE_COUNT = 8600
SLOT_BLOCK_COUNT = 3
DELETE_VALUE_SCRIPT = """
const database = modules["offline/database.js"], keys = [...(await database.readKeys("chunks"))];
const key = keys[Math.floor(arguments[0] * keys.length)];
if (key) await database.deleteValues("chunks", [key]);
"""


class Scenario:
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        self.recorder, self.root, self.backlog_numbers = recorder, fixture.root, itertools.count()
        state_disks = {name: fixture.create_file_system(f"{name}-state").mount_point for name in ("nas", "desktop")}
        nas = fixture.start_device("nas", home=state_disks["nas"] / "home")
        devices = [nas, fixture.start_device("desktop", nas, home=state_disks["desktop"] / "home"),
                   fixture.start_device("laptop", nas)]
        self.members = {device.name: Member(recorder, device, fixture.root) for device in devices}
        (self.members["nas"].volume / "notes").mkdir()
        for name in "shared", *PAIRED_MEMBERS:
            (self.members["nas"].volume / "notes" / name).write_text(name)
        self.files = [VersionedFile(self.members["desktop"], f"trip/{index}.bin") for index in range(4)]
        self.files += [VersionedFile(member, "data.bin") for member in self.members.values()]
        lan_ports = {name: find_free_port() for name in self.members}
        for name, member in self.members.items():
            member.device.add_volume(member.volume)
            member.device.call_api("PUT", "lan",
                                   {"listen": f"127.0.0.1:{lan_ports[name]}", "names": [f"{name}.{HOST_NAME}"]})
        self.create_slots(self.members["nas"])
        nas.call_api("PUT", "folders", {"rule": "device:laptop ext:txt show:copies"}, path=BACKLOG_FOLDER)
        self.tree_changes = TreeChanges(self.members["nas"], list(self.members.values()))
        wait_for_convergence(*devices)
        self.phones = []
        for name, member_name in PAIRED_MEMBERS.items():
            phone = PhoneClient(recorder, name, fixture.root, self.members[member_name], lan_ports)
            fixture.callback(phone.close)
            phone.pair_browser()
            phone.files = self.files
            self.phones.append(phone)
        tablet = LimitedPhoneClient(recorder, "tablet", fixture.root, self.members["nas"], lan_ports)
        fixture.callback(tablet.close)
        tablet.pair_browser(folders=["/Folder 0", "/Devices/nas/disk/archive1", TRIP_DIRECTORY])
        self.phones.append(tablet)
        wait_for_convergence(*devices)
        for member in self.members.values():
            member.device.kill_process()
            shutil.copytree(member.device.home, self.root / f"{member.name}-backup")
            member.device.start_process()
        wait_for_convergence(*devices)

    def create_slots(self, owner: Member) -> None:
        """Spreads the slots over several blocks, so that a listing of a partly applied delta has no prefix."""
        (owner.volume / "slots").mkdir()
        for block_index in range(SLOT_BLOCK_COUNT):
            if block_index:
                owner.create_files(f"archive{block_index}", ARCHIVE_FILE_COUNT)
                owner.device.rescan_volumes()
            for index in range(block_index, SLOT_COUNT, SLOT_BLOCK_COUNT):
                (owner.volume / f"slots/{index:05}.txt").write_text(f"slot {index}")
            owner.device.rescan_volumes()

    def start_load(self, fault_names: list[str]) -> None:
        for member in self.members.values():
            member.start_clients()
        self.recorder.start_loop("rewriter", self.rewrite_file, 2)
        self.recorder.start_loop("disk changes", self.tree_changes.change_disk, 0.4)
        self.recorder.start_loop("tree edits", self.tree_changes.edit_tree, 0.2)
        for phone in self.phones:
            self.recorder.start_loop(phone.name, phone.run_step, 0.2)
            self.recorder.start_faults(phone.name, [name for name in fault_names if name in PHONE_FAULTS],
                                       functools.partial(self.inject_phone_fault, phone), 8)
        self.recorder.start_faults("members", [name for name in fault_names if name in MEMBER_FAULTS],
                                   self.inject_member_fault, 8)

    def rewrite_file(self, generator: random.Random) -> None:
        file = generator.choice(self.files)
        with file.owner.write_lock:
            file.write_version(generator.choice([1, 100, 2500]))

    def inject_phone_fault(self, phone: PhoneClient, name: str, generator: random.Random) -> None:
        duration_s = generator.uniform(4, 14)
        with self.recorder.record_event("fault", fault=name, target=phone.name):
            if name == "kill_phone":
                phone.restart_browser()
            elif name == "freeze_phone":
                process_ids = phone.list_process_ids()
                send_signal(process_ids, signal.SIGSTOP)
                time.sleep(duration_s)
                send_signal(process_ids, signal.SIGCONT)
            elif name == "disconnect_phone":
                with phone.disconnect_network():
                    time.sleep(duration_s)
                    phone.record_trip()
                    if generator.random() < 0.5:
                        phone.restart_browser()
                        time.sleep(3)
            elif name == "stall_phone":
                for proxy in phone.proxies.values():
                    proxy.stall_connections()
            elif name == "slow_phone":
                for rate in 50_000, None:
                    for proxy in phone.proxies.values():
                        proxy.bytes_per_second = rate
                    time.sleep(duration_s if rate else 0)
            elif name == "interrupt_deltas":
                for _ in range(int(duration_s * 2)):
                    with phone.disconnect_network():
                        time.sleep(0.02)
                    time.sleep(generator.uniform(0.05, 1))
            elif name == "fill_storage":
                origin = phone.browser.page_url.partition("/b/")[0]
                # Chromium caches the free space of a database, but not across a restart.
                phone.restart_browser(lambda: phone.browser.send_devtools_command(
                    "Storage.overrideQuotaForOrigin", origin=origin, quotaSize=1))
                time.sleep(duration_s)
                phone.restart_browser()
            else:
                phone.run_script(0, DELETE_VALUE_SCRIPT, generator.random())

    def inject_member_fault(self, name: str, generator: random.Random) -> None:
        member = self.members["laptop" if name == "large_backlog" else generator.choice(list(PAIRED_MEMBERS.values()))]
        device, duration_s = member.device, generator.uniform(6, 15)
        with self.recorder.record_event("fault", fault=name, target=member.name), contextlib.ExitStack() as undo:
            if name == "backlog":
                self.members["laptop"].create_files(f"backlog{next(self.backlog_numbers)}", 5000)
            elif name == "large_backlog":
                device.call_api("POST", "sync/pause")
                undo.callback(device.call_api, "POST", "sync/resume")
                for _ in range(3):
                    member.create_files(f"backlog{next(self.backlog_numbers)}", 7000)
                device.rescan_volumes()
                return
            elif name == "kill_member":
                device.kill_process()
                undo.callback(device.start_process)
            elif name == "freeze_member":
                device.process.send_signal(signal.SIGSTOP)
                undo.callback(device.process.send_signal, signal.SIGCONT)
            elif name in ("fill_member_disk", "block_member_disk"):
                undo.enter_context((occupy_disk if name == "fill_member_disk" else block_disk)(device.home.parent))
            elif name == "pause_member":
                device.call_api("POST", "sync/pause")
                undo.callback(device.call_api, "POST", "sync/resume")
            else:
                undo.enter_context(member.write_lock)
                undo.callback(self.restore_member, member)
                if name == "restore_member":
                    for phone in self.phones:
                        undo.enter_context(phone.disconnect_network(member.name))
                time.sleep(1)
                wait_for_replication(device, [other.device for other in self.members.values()])
                if name == "restore_unsynced_member":
                    device.call_api("POST", "sync/pause")
                else:
                    device.kill_process()
            time.sleep(duration_s)

    def restore_member(self, member: Member) -> None:
        member.device.kill_process()
        shutil.rmtree(member.device.home)
        shutil.copytree(self.root / f"{member.name}-backup", member.device.home)
        self.recorder.add_event("rollback", client=member.name)
        member.device.start_process()
        wait_until(lambda: len(member.device.list_connected_peers()) == len(self.members) - 1)


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario = Scenario(fixture, recorder)
    scenario.start_load(arguments.faults)
    recorder.stop_load(arguments.seconds)
    with recorder.record_event("convergence", client="pending edits") as event:
        event["is_converged"] = wait_until(lambda: not any(phone.count_pending_edits() for phone in scenario.phones))
    record_convergence(recorder, list(scenario.members.values()), SEARCHES)
    for name in "shared", *PAIRED_MEMBERS:
        entry = scenario.members["laptop"].device.stat_path(f"{NOTE_DIRECTORY}/{name}")
        recorder.add_event("final_note", path=entry["path"], value=entry["attributes"].get("note"),
                           losers=[conflict["value"] for conflict in entry["conflicts"]])
    with concurrent.futures.ThreadPoolExecutor(len(scenario.phones)) as executor:
        list(executor.map(PhoneClient.record_final_state, scenario.phones))
    # If this one differs too, the household has changed meanwhile.
    scenario.members["nas"].record_final_state(SEARCHES)


def check_notes(events: list[Event]) -> Iterator[str]:
    """P1, A2: a saved note is current, a conflict, or the base of an edit. One phone's edits never conflict."""
    for final in select_events(events, "final_note"):
        notes = select_events(events, "note", path=final["path"])
        possible = [note for note in notes if not is_refused(note)]
        kept_values = {final["value"], *final["losers"]} - {None}
        saved_values = {note["value"] for note in possible if "error" not in note}
        if lost_values := saved_values - kept_values - {note["base"] for note in possible}:
            yield f"{final['path']} lost {sorted(lost_values)}"
        if refused_values := kept_values - {note["value"] for note in possible}:
            yield f"{final['path']} has the refused {sorted(refused_values)}"
        if replaced_values := kept_values & {note["base"] for note in possible if "error" not in note}:
            yield f"{final['path']} has the replaced {sorted(replaced_values)}: {final}"
        elif final["losers"] and not final["path"].endswith("shared"):
            yield f"{final['path']} has conflicts of one phone's edits: {final}"


def check_availability(events: list[Event]) -> Iterator[str]:
    """P2: a phone lists the whole directory and takes edits, unless its own browser or storage has a fault."""
    for request in events:
        if request["kind"] not in ("list", "write", "note") or request["client"] not in PAIRED_MEMBERS:
            continue
        faults = [fault for fault in find_faults(events, request, 60) if fault["target"] == request["client"]]
        is_excused = any(fault["fault"] in ("fill_storage", "damage_storage") or (
            fault["fault"] in ("kill_phone", "freeze_phone", "disconnect_phone") and request["start"] <= fault["end"]
            and request.get("error", "no_response") == "no_response") for fault in faults)
        if not is_excused and ("error" in request or request["end"] - request["start"] > LISTING_DEADLINE_S):
            yield describe_request(request)
        if request.get("entry_count", SLOT_COUNT) != SLOT_COUNT:
            yield f"{describe_request(request)} has {request['entry_count']} entries"


def check_folders(events: list[Event]) -> Iterator[str]:
    """P3: a rule folder has at least the files that their directories listed just before. None is ever deleted."""
    for count in select_events(events, "count", error=None):
        if count["folder_count"] < count["directory_count"]:
            yield f"{describe_request(count)}: {count['folder_count']} of {count['directory_count']} files"


def check_scopes(events: list[Event]) -> Iterator[str]:
    """Offline, a limited phone lists and finds exactly what its member gives it."""
    for final in select_events(events, "limited_final"):
        if "error" in final:
            yield describe_request(final)
        elif differences := final["tree"].items() ^ final["expected_tree"].items():
            yield f"{describe_request(final)} differs in {sorted(differences)}"


def check_claims(events: list[Event]) -> Iterator[str]:
    """"Ready for your trip" and "Up to date" are true. The latter may lag by the time that a fault takes to show."""
    for trip in select_events(events, "trip"):
        if trip.get("bad_files"):
            yield f"{describe_request(trip)} was ready without {trip['bad_files']}"
    for waiver in select_events(events, "waiver"):
        if not any(fault["start"] < waiver["start"] for fault in select_events(
                events, "fault", fault="restore_unsynced_member")):
            yield f"the page reported lost changes before any were lost: {describe_request(waiver)}"
    writes = [write for write in select_events(events, "write", error=None) if write["client"] not in PAIRED_MEMBERS]
    for listing in select_listings(select_events(events, "list", is_up_to_date=True)):
        faults = find_faults(events, listing, 2)
        if not any(fault["fault"] == "freeze_phone" and fault["target"] == listing["client"] for fault in faults):
            for write in writes:
                age_s = listing["start"] - write["end"]
                if age_s > STATUS_SLACK_S and not is_visible(listing, write["client"], write["step"]) and not any(
                        fault["target"] == write["client"] for fault in find_faults(events, listing, STATUS_SLACK_S)):
                    yield f"{describe_request(listing)} is up to date without a write on {write['client']} " \
                          f"from {age_s:.0f} s before"
                    break


if __name__ == "__main__":
    run_check(__doc__, run_scenario, PHONE_FAULTS + MEMBER_FAULTS,
              [*COMMON_CHECKS, check_notes, check_availability, check_folders, check_scopes, check_claims])
