"""The faults of the full-size check, their injection, and their record for `check verify`."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from household import wait_until
from machine import get_current_micros

DEVICES = tuple(range(14))
LOAD_S = 200
INVITER = 0


class Fault(NamedTuple):
    """Times are seconds since the load's start. A partition separates `devices` from `others`."""

    start_s: float
    end_s: float
    kind: str
    devices: tuple
    others: tuple = ()


def list_other_devices(*devices):
    return tuple(device for device in DEVICES if device not in devices)


# 23 power losses, of which 4 end in a restore and 2 in a wipe, 3 freezes and 5 partitions.
SCHEDULES = {
    "full": [
        Fault(8, 14, "freeze", (4,)),
        Fault(16, 22, "wipe", (8,)),
        Fault(30, 40, "partition", DEVICES[:7], DEVICES[7:]),
        Fault(44, 50, "power_loss", (2,)),
        Fault(52, 58, "restore", (3,)),
        Fault(62, 70, "one_way_partition", DEVICES[::2], DEVICES[1::2]),
        Fault(72, 78, "restore", (5,)),
        Fault(82, 90, "freeze", (6,)),
        Fault(92, 100, "partition", (1,), list_other_devices(1)),
        Fault(110, 118, "power_loss", DEVICES),
        # Only device 0 connects the two sides.
        Fault(140, 150, "partition", DEVICES[1:7], DEVICES[7:]),
        Fault(152, 158, "power_loss", (0,)),
        Fault(160, 166, "restore", (12,)),
        Fault(164, 170, "freeze", (10,)),
        Fault(172, 178, "power_loss", (7,)),
        Fault(180, 186, "total_partition", DEVICES),
        Fault(189, 195, "wipe", (9,)),
        Fault(199.5, 221, "restore", (11,)),
    ],
    "none": [],
}


class FaultInjector:
    def __init__(self, machines, router, start_epoch_s, drive_arguments):
        self.machines, self.router = machines, router
        self.start_epoch_s, self.drive_arguments = start_epoch_s, drive_arguments

    def inject_faults(self, faults):
        """Returns the lines of the history file that `check verify` needs beside those of the machines."""
        tasks = []
        with ThreadPoolExecutor(len(DEVICES) * 2) as executor:
            for fault in faults:
                self.sleep_until(fault.start_s)
                print(f"{time.time() - self.start_epoch_s:6.1f} s: {fault.kind} {fault.devices}", flush=True)
                if fault.kind.endswith("partition"):
                    tasks.append(executor.submit(self.partition_network, fault))
                else:
                    inject = self.freeze_machine if fault.kind == "freeze" else self.restart_machine
                    tasks += [executor.submit(inject, fault, self.machines[device]) for device in fault.devices]
        return [json.dumps(event) for task in tasks for event in task.result()]

    def sleep_until(self, offset_s):
        time.sleep(max(0, self.start_epoch_s + offset_s - time.time()))

    def partition_network(self, fault):
        if fault.kind == "total_partition":
            sides = [((device,), list_other_devices(device)) for device in fault.devices]
        else:
            sides = [(fault.devices, fault.others)]
        directions = sides + [side[::-1] for side in sides if fault.kind == "partition"]
        rules = "".join(
            f"ip daddr {self.format_addresses(devices)} ip saddr {self.format_addresses(others)} drop\n"
            for devices, others in directions
        )
        start_micros = get_current_micros()
        self.router.set_firewall("table ip faults {\nchain cut {\ntype filter hook forward priority 0\n%s}\n}" % rules)
        self.sleep_until(fault.end_s)
        self.router.set_firewall()
        return [create_disconnection(*side, start_micros, get_current_micros()) for side in sides]

    def format_addresses(self, devices):
        return "{" + ",".join(self.machines[device].address for device in devices) + "}"

    def freeze_machine(self, fault, machine):
        start_micros = get_current_micros()
        machine.send_signal(signal.SIGSTOP)
        self.sleep_until(fault.end_s)
        machine.send_signal(signal.SIGCONT)
        return [create_disconnection(fault.devices, list_other_devices(*fault.devices), start_micros)]

    def restart_machine(self, fault, machine):
        if machine.has_event('"backup_micros":0,') and not machine.has_event('"kind":"WIPE"'):
            raise RuntimeError(f"{machine.name} has not retired its old member before the power loss of {fault}")
        start_micros = get_current_micros()
        machine.cut_power()
        endpoint_path = machine.device.home / "api.json"
        endpoint_path.unlink(missing_ok=True)
        self.sleep_until(fault.end_s)
        arguments = ["--restore"] if fault.kind == "restore" else []
        if fault.kind == "wipe":
            inviter = self.machines[INVITER].device
            inviter.api = json.loads((inviter.home / "api.json").read_text())
            arguments = ["--wipe", inviter.call_api("POST", "invitations")["code"]]
        machine.start_driver([*self.drive_arguments, *arguments])
        end_micros = wait_for_listening(machine, start_micros)
        return [create_disconnection((machine.index,), list_other_devices(machine.index), start_micros, end_micros)]


def wait_for_listening(machine, power_loss_micros):
    """Returns when the restarted device began to listen, as its driver recorded it."""
    with open(machine.history_path, "rb") as history:

        def find_end_micros():
            for line in history:
                if b'"kind":"EXTERNAL_KILL"' in line and (end := json.loads(line)["end_micros"]) > power_loss_micros:
                    return end

        if end_micros := wait_until(find_end_micros, 180):
            return end_micros
    raise RuntimeError(f"{machine.name} did not listen within 180 s of its restart")


def create_disconnection(devices, others, start_micros, end_micros=None):
    return {
        "event": "Disconnection",
        "devices": devices,
        "others": others,
        "start_micros": start_micros,
        "end_micros": end_micros or get_current_micros(),
    }
