#!/usr/bin/env python3
"""Checks the promises for four computers behind three NATs that meet only at two relays.

All NATs are symmetric with an odd seed. With an even one only the laptop's is, so the others can connect directly.
Each computer writes, lists, and reads new versions of the others' files, while one fault at a time is injected.
"""

import argparse
import contextlib
import itertools
import random
import signal
import time
from collections.abc import Iterator

from away_support import Internet, Relay, Site
from checks import COMMON_CHECKS, describe_request, is_failure
from history import Event, Recorder, find_faults, run_check, select_events
from household import wait_for_convergence, wait_until
from network_support import Fixture
from workload import SLOT_COUNT, Member, VersionedFile, record_convergence

RELAY_FAULTS = ["kill_relay", "freeze_relay", "drop_relay_streams"]
FAULTS = [*RELAY_FAULTS, "change_home_address", "kill_both_relays", "cut_off_hotel", "kill_device", "freeze_device"]
UPLINK_MBIT = 20
REFUSAL_DEADLINE_S = 3
# Streams that share a full uplink wait for each other also without a fault.
CONGESTION_SLACK_S = 1
# A device retries a failed relay within 20 s.
RELAY_RETRY_S = 25
RECOVERY_SLACK_S = 60
# A control connection starts with a TLS record of type 0x16, and a stream with a ticket.
RELAY_FIREWALL = """table ip relays {
    set dropped_ports { type inet_service; }
    chain input {
        type filter hook input priority 0;
        ct mark 0 meta l4proto tcp @ih,0,8 0x16 ct mark set 1
        ct mark 0 meta l4proto tcp @ih,0,8 != 0x16 ct mark set 2
        ct mark 2 tcp dport @dropped_ports drop
    }
}"""


class Scenario:
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        is_symmetric = recorder.seed % 2 == 1
        self.recorder, self.internet = recorder, Internet(fixture, is_symmetric)
        home, hotel = self.internet.home, self.internet.hotel
        hotel.is_symmetric = True
        hotel.set_rules()
        campus = Site(self.internet, "campus", "10.30.0", "203.0.113.30", is_symmetric)
        self.internet.namespace.set_firewall(RELAY_FIREWALL)
        self.relays = [Relay(self.internet, port) for port in (443, 444)]
        nas = home.start_device("nas")
        for relay in self.relays:
            nas.run_cli("relay", "add", relay.url)
        self.devices = [nas, home.start_device("desktop", nas), hotel.start_device("laptop", nas),
                        campus.start_device("student", nas)]
        self.create_volumes(fixture)
        for site in home, hotel, campus:
            site.limit_uplink(UPLINK_MBIT)
        self.home_addresses = itertools.cycle(f"203.0.113.{number}" for number in range(100, 200))

    def create_volumes(self, fixture: Fixture) -> None:
        self.members = [Member(self.recorder, device, fixture.root) for device in self.devices]
        self.members[0].create_files("slots", SLOT_COUNT)
        self.files = {(reader, owner): VersionedFile(owner, f"for-{reader.name}.bin")
                      for reader, owner in itertools.permutations(self.members, 2)}
        for member in self.members:
            member.device.add_volume(member.volume)
        wait_for_convergence(*self.devices)

    def start_load(self) -> None:
        for member in self.members:
            member.start_clients()
        for (reader, owner), file in self.files.items():
            def read_file(generator: random.Random, reader: Member = reader, file: VersionedFile = file) -> None:
                reader.read_file(file, generator.choice([1, 1, 100, 1000, 4000]))

            self.recorder.start_loop(f"{reader.name} reads {owner.name}", read_file, 1)

    def find_busiest_relay(self) -> Relay:
        def count_bytes(relay: Relay) -> int:
            with open(f"/proc/{relay.process.pid}/io") as counters:
                return int(counters.readline().split()[1])

        earlier_counts = {relay: count_bytes(relay) for relay in self.relays}
        time.sleep(1)
        return max(self.relays, key=lambda relay: count_bytes(relay) - earlier_counts[relay])

    def inject_fault(self, name: str, generator: random.Random) -> None:
        wait_until(lambda: all(relay["state"] == "registered" for device in self.devices
                               for relay in device.call_api("GET", "relays")["relays"]), RELAY_RETRY_S)
        time.sleep(5)
        target = generator.choice(self.devices) if name.endswith("_device") else self.find_busiest_relay()
        with self.recorder.record_event("fault", fault=name, target=target.name), contextlib.ExitStack() as undo:
            if name in ("kill_relay", "kill_device", "kill_both_relays"):
                for process in self.relays if name == "kill_both_relays" else [target]:
                    process.kill_process()
                    undo.callback(process.start_process)
            elif name in ("freeze_relay", "freeze_device"):
                target.process.send_signal(signal.SIGSTOP)
                undo.callback(target.process.send_signal, signal.SIGCONT)
            elif name == "drop_relay_streams":
                port = target.address.rpartition(":")[2]
                self.internet.namespace.set_firewall(f"{RELAY_FIREWALL}\nadd element relays dropped_ports {{ {port} }}")
                undo.callback(self.internet.namespace.set_firewall, RELAY_FIREWALL)
            elif name == "change_home_address":
                self.internet.home.set_public_host(next(self.home_addresses))
            else:
                self.internet.hotel.set_rules(filter_rule="drop")
                undo.callback(self.internet.hotel.set_rules)
            time.sleep(generator.uniform(8, 15))
        self.record_recovery(name)

    def record_recovery(self, fault_name: str) -> None:
        with self.recorder.record_event("recovery", fault=fault_name) as event:
            event["is_recovered"] = self.wait_for_reads()

    def wait_for_reads(self) -> bool:
        """Waits until the latest read of each pair has succeeded, so that the next fault is the only one."""
        start_time = self.recorder.get_time()
        while self.recorder.get_time() < start_time + RECOVERY_SLACK_S and not self.recorder.stop_event.wait(0.5):
            if all(file.last_read_time > start_time for file in self.files.values()):
                return True
        return self.recorder.stop_event.is_set()


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario = Scenario(fixture, recorder)
    scenario.start_load()
    recorder.start_faults("routes", arguments.faults, scenario.inject_fault, 1)
    recorder.stop_load(arguments.seconds)
    record_convergence(recorder, scenario.members)


def can_disconnect(fault: Event, clients: set[str]) -> bool:
    if fault["fault"] in RELAY_FAULTS:
        return False
    if fault.get("is_on_only_route") and "laptop" in clients:
        return True
    if fault["fault"].endswith("_device"):
        return fault["target"] in clients
    return "laptop" in clients if fault["fault"] == "cut_off_hotel" else bool(clients - {"nas", "desktop"})


def list_faults(events: list[Event], request: Event) -> list[Event]:
    """Returns the faults of which `request` can have met the effect: from their start until the recovery."""
    recoveries = select_events(events, "recovery")
    return [fault for fault, recovery in zip(select_events(events, "fault"), recoveries)
            if fault["start"] <= request["end"] and request["start"] <= recovery["end"]]


def describe_faults(faults: list[Event]) -> str:
    return ", ".join(f"{fault['fault']} of {fault['target']} at {fault['start']} s" for fault in faults) or "no fault"


def check_read_failures(events: list[Event]) -> Iterator[str]:
    """P2, docs/guides/away.md: a read fails only without a route, so never while the second relay works."""
    for read in select_events(events, "read"):
        faults = list_faults(events, read)
        is_outdated = read["listed_size"] != read["disk_size"] and read.get("error") == "revision_changed"
        if "error" in read and not is_outdated and not any(
                can_disconnect(fault, {read["client"], read["owner"]}) for fault in faults):
            yield f"{describe_request(read)} of {read['owner']}, during {describe_faults(faults)}"


def is_waiting_for_disk(request: Event, fault: Event) -> bool:
    """A reachable owner has 60 s to record the new version that a read finds."""
    return fault["fault"].startswith("block_") and fault["target"] == request.get("owner")


def check_deadlines(events: list[Event]) -> Iterator[str]:
    """P2: a read is refused, or gets further bytes, within 3 s. Local requests need no peer."""
    for request in events:
        if request["kind"] not in ("read", "list", "write") or any(
                fault["target"] == request["client"] or is_waiting_for_disk(request, fault)
                for fault in find_faults(events, request, 1)):
            continue
        start, end = request.get("longest_wait", (request["start"], request["end"]))
        is_refused = is_failure(request)
        if (is_refused and request["kind"] != "read") or end - start > REFUSAL_DEADLINE_S + (
                0 if is_refused else CONGESTION_SLACK_S):
            yield f"{describe_request(request)} waited {end - start:.1f} s from {start} s for " \
                  f"{request.get('owner', 'its device')}, during {describe_faults(list_faults(events, request))}"


def check_recoveries(events: list[Event]) -> Iterator[str]:
    """P4: every device reads from every other within 60 s of a fault's end."""
    for recovery in select_events(events, "recovery", is_recovered=False):
        yield f"reads still failed {RECOVERY_SLACK_S} s after {recovery['fault']} ended at {recovery['start']} s"


CHECKS = [*COMMON_CHECKS, check_read_failures, check_deadlines, check_recoveries]

if __name__ == "__main__":
    run_check(__doc__, run_scenario, FAULTS, CHECKS)
