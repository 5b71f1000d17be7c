#!/usr/bin/env python3
"""Runs the check for separate machines on this one, with 14 devices. See docs/promises.md. Needs root."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.dont_write_bytecode = True
sys.path.append(str(ROOT / "cases" / "support"))

from household import wait_for_convergence, wait_until  # noqa: E402
from machine import Link, Machine  # noqa: E402
from network_support import NetworkNamespace, run_command  # noqa: E402
from resources import ResourceSampler  # noqa: E402
from schedule import DEVICES, LOAD_S, SCHEDULES, FaultInjector  # noqa: E402

# The indexes follow DevicePlan.planHousehold.
WIRED_LINKS = dict.fromkeys((0, 3, 7, 10), Link(1000))
WIFI_LINKS = {
    1: Link(150, 6, 10, 0.1),
    4: Link(150, 7, 10, 0.2),
    8: Link(150, 9, 10, 0.2),
    12: Link(150, 10, 10, 0.3),
}
PHONE_LINKS = {
    2: Link(20, 20, 20, 0.3),
    5: Link(20, 24, 20, 0.4),
    6: Link(20, 28, 20, 0.6),
    9: Link(20, 32, 20, 0.7),
    11: Link(20, 36, 20, 0.9),
    13: Link(20, 40, 20, 1),
}
PHONE_CPU_COUNT = 2 * len(PHONE_LINKS)
DRIVER_EXIT_TIMEOUT_S = 600


def create_machines(stack, router, output_directory):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) <= PHONE_CPU_COUNT:
        raise RuntimeError(f"found {len(cpus)} CPUs, but the phones alone need {PHONE_CPU_COUNT}")
    shared_cpus = cpus[:-PHONE_CPU_COUNT]
    os.sched_setaffinity(0, shared_cpus)
    phone_cpus = {index: [cpus.pop(), cpus.pop()] for index in PHONE_LINKS}
    emulator_path = output_directory / "link_emulator"
    run_command("gcc", "-O2", "-Wall", "-pthread", "-o", emulator_path, Path(__file__).with_name("link_emulator.c"))
    machines = []
    for index, link in sorted((WIRED_LINKS | WIFI_LINKS | PHONE_LINKS).items()):
        machine = Machine(index, link, phone_cpus.get(index, []), shared_cpus, router, emulator_path, output_directory)
        machines.append(stack.enter_context(machine))
        machine.create_resources()
    return machines


def enrol_devices(machines):
    inviter, *joiners = devices = [machine.device for machine in machines]
    inviter.run_cli("init", "--name", inviter.name)
    inviter.start_process()

    def join_household(device):
        device.run_cli("join", inviter.call_api("POST", "invitations")["code"], "--name", device.name)
        device.start_process()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(join_household, joiners))
    wait_for_convergence(*devices)
    for machine in machines:
        machine.device.process.terminate()
        machine.device.process.wait()
        machine.sync_disk()


def run_household(options, machines, router):
    """Returns whether every driver ended normally."""
    start_epoch_s = int(time.time()) + options.setup_seconds
    drive_arguments = [
        *("--devices", str(len(DEVICES)), "--seconds", str(LOAD_S), "--start", str(start_epoch_s)),
        *("--files", str(options.files), "--seed", str(options.seed)),
    ]
    sampler = ResourceSampler(machines, start_epoch_s, options.output_directory / "resources.samples")
    sampler.start()
    for machine in machines:
        machine.start_driver(drive_arguments)
    if not wait_until(lambda: all(machine.has_event('"Setup"') for machine in machines), start_epoch_s - time.time()):
        raise RuntimeError(f"the set-up took longer than --setup-seconds {options.setup_seconds}")
    print(f"the load starts in {start_epoch_s - time.time():.0f} s, at {start_epoch_s}", flush=True)
    lines = FaultInjector(machines, router, start_epoch_s, drive_arguments).inject_faults(SCHEDULES[options.schedule])
    (options.output_directory / "faults.jsonl").write_text("\n".join(lines))
    wait_until(
        lambda: all(machine.driver.poll() is not None for machine in machines),
        start_epoch_s + LOAD_S + DRIVER_EXIT_TIMEOUT_S - time.time(),
    )
    sampler.stop_event.set()
    sampler.join()
    print(sampler.format_totals(), flush=True)
    failed_names = [machine.name for machine in machines if machine.driver.poll() != 0]
    if failed_names:
        print(f"the drivers of {failed_names} failed or did not end; see their logs", flush=True)
    return not failed_names


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the images, histories and logs")
    parser.add_argument("--schedule", choices=SCHEDULES, default="full", help="the faults (default: full)")
    parser.add_argument("--files", type=int, default=3_000_000, help="synthetic files in all (default: 3000000)")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the files and the load (default: 1)")
    parser.add_argument("--setup-seconds", type=int, default=120, help="the time until the load (default: 120)")
    options = parser.parse_args()
    options.output_directory = options.output_directory.resolve()
    options.output_directory.mkdir(parents=True)
    os.chdir(ROOT)
    run_command("./hometree", "--version")
    os.environ["HOMETREE_NO_BUILD"] = "1"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with contextlib.ExitStack() as stack:
        router = stack.enter_context(contextlib.closing(NetworkNamespace()))
        run_command(*router.command_prefix, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        # Without it, the router would report a machine without power as unreachable.
        router.run_ip("route add blackhole default")
        machines = create_machines(stack, router, options.output_directory)
        enrol_devices(machines)
        have_drivers_ended = run_household(options, machines, router)
    verification = subprocess.run(["./hometree", "check", "verify", *sorted(options.output_directory.glob("*.jsonl"))])
    return verification.returncode or int(not have_drivers_ended)


if __name__ == "__main__":
    sys.exit(main())
