#!/usr/bin/env python3
"""Checks the promises for a laptop whose only route home is the port that the NAS has mapped on a mock gateway.

The load and the checks are those of away_check.py. A router that restarts forgets its mappings. While the NAS's
state directory blocks, it must still forward the reads between the laptop and the desktop.
"""

import argparse
import contextlib
import random
import signal
import time

import away_check
from away_support import Internet
from gateway_support import Gateway
from history import Recorder, run_check
from network_support import Fixture
from workload import block_disk, record_convergence

FAULTS = ["restart_router", "cut_off_hotel", "kill_device", "freeze_device", "block_forwarding_device"]


class Scenario(away_check.Scenario):
    def __init__(self, fixture: Fixture, recorder: Recorder) -> None:
        self.recorder, self.internet = recorder, Internet(fixture)
        home, hotel = self.internet.home, self.internet.hotel
        self.gateway = Gateway(home)
        nas = home.start_device("nas", home=fixture.create_file_system("state").mount_point / "home")
        nas.run_cli("remote", "enable")
        self.devices = [nas, home.start_device("desktop", nas), hotel.start_device("laptop", nas)]
        self.create_volumes(fixture)
        for site in home, hotel:
            site.limit_uplink(away_check.UPLINK_MBIT)

    def inject_fault(self, name: str, generator: random.Random) -> None:
        nas = self.devices[0]
        device = generator.choice([nas, *self.devices]) if name in ("kill_device", "freeze_device") else nas
        with contextlib.ExitStack() as undo:
            undo.enter_context(self.recorder.record_event(
                "fault", fault=name, target=device.name if name.endswith("_device") else "router",
                is_on_only_route=device is nas and name != "block_forwarding_device"))
            if name == "freeze_device":
                device.process.send_signal(signal.SIGSTOP)
                undo.callback(device.process.send_signal, signal.SIGCONT)
            elif name == "block_forwarding_device":
                undo.enter_context(block_disk(nas.home.parent))
            elif name == "kill_device":
                device.kill_process()
                undo.callback(device.start_process)
                # The lease ends while the NAS is off.
                if device is nas:
                    undo.callback(self.clear_mappings)
            else:
                site = self.internet.home if name == "restart_router" else self.internet.hotel
                # The router's bridge passes this chain too, and keeps working.
                site.set_rules(filter_rule='iifname "wan" drop; oifname "wan" drop;')
                undo.callback(self.clear_mappings if name == "restart_router" else site.set_rules)
            time.sleep(generator.uniform(8, 15))
        self.record_recovery(name)

    def clear_mappings(self) -> None:
        self.gateway.mappings = {}
        self.internet.home.set_rules()


def run_scenario(fixture: Fixture, recorder: Recorder, arguments: argparse.Namespace) -> None:
    scenario = Scenario(fixture, recorder)
    scenario.start_load()
    recorder.start_faults("routes", arguments.faults, scenario.inject_fault, 5)
    recorder.stop_load(arguments.seconds)
    record_convergence(recorder, scenario.members)


if __name__ == "__main__":
    run_check(__doc__, run_scenario, FAULTS, away_check.CHECKS)
