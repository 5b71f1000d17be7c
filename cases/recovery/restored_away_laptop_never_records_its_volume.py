"""A restored device records its volumes again within 60 s while every member is running and reachable (P4, VOL5).

Trigger: the laptop is away, and its state directory is restored from a backup that lacks one unsynced scan. The NAS
and the desktop run and are registered with the relay. `--control` brings the laptop home after the restore.

Cause (inferred from the code): the volume waits until the device has synced with every member
(Readiness.checkStartupGrace; Recovery.holdsAllOfEveryMember is similar), which counts only links. RelayedLinkPolicy
gives a device that is away one link, so the wait never ends.
"""
# Expected failure: 'old.txt'] on the NAS within 75 s

import shutil

from away_support import Internet, Relay, add_relays
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case

VOLUME = "/Devices/laptop/docs"
CONVERGENCE_TIMEOUT_S = 75
OFFLINE_RULES = "table ip offline { chain out { type filter hook output priority 0; oif eth0 drop; }; }"


def stop_process(device: Device) -> None:
    device.process.terminate()
    device.process.wait()


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    desktop = internet.home.start_device("desktop", nas)
    add_relays([Relay(internet, 443)], nas, desktop)
    laptop = internet.hotel.start_device("laptop", nas)
    documents, backup_directory = fixture.root / "docs", fixture.root / "backup"
    documents.mkdir()
    (documents / "old.txt").write_text("old")
    laptop.add_volume(documents)
    wait_for_convergence(nas, desktop, laptop)
    stop_process(laptop)
    shutil.copytree(laptop.home, backup_directory)

    laptop.namespace.set_firewall(OFFLINE_RULES)
    laptop.start_process()
    (documents / "offline.txt").write_text("written without a network")
    wait_until(lambda: laptop.send_request("POST", "volumes/rescan")[0] == 200)
    if "offline.txt" not in laptop.list_names(VOLUME):
        raise RuntimeError("the laptop has not scanned offline.txt")
    stop_process(laptop)
    shutil.rmtree(laptop.home)
    shutil.copytree(backup_directory, laptop.home)
    laptop.namespace.set_firewall()
    if IS_CONTROL:
        internet.home.attach_host(laptop.namespace)
    laptop.start_process()
    (documents / "new.txt").write_text("written after the restore")

    expected_names = ["new.txt", "offline.txt", "old.txt"]
    if not wait_until(lambda: nas.list_names(VOLUME) == expected_names, CONVERGENCE_TIMEOUT_S):
        print(laptop.run_cli("status", check=False).stdout, laptop.run_cli("volume", "list", check=False).stdout)
        routes = {peer["name"]: peer["route"] for peer in laptop.get_status()["peers"]}
        return (
            f"expected {expected_names} on the NAS within {CONVERGENCE_TIMEOUT_S} s, with the routes {routes};"
            f" got {nas.list_names(VOLUME)}"
        )
    return None


run_case(find_violation)
