"""A file of a reachable owner is readable; `owner_unreachable` needs an owner that is silent for 1.8 s.

The NAS starts and stops containers: veth interfaces appear and disappear, while eth0 and its address never change.
Each netlink event runs LocalHosts.findHosts. If an interface vanishes during that loop, NetworkInterface.isUp
throws, the catch block around the whole loop discards the remaining interfaces, and the result is the loopback
address. NetworkWatcher.refreshHosts then closes every link with "this device has lost the address", so running
downloads end short and reads get 503. `--control` starts no container.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""

import contextlib
import http.client
import os
import threading
import time

from household import wait_for_convergence
from network_support import IS_CONTROL, NetworkNamespace, run_case

CONTAINER_COUNT = 5
CYCLE_COUNT = 20
FILE_PATH = "/Devices/nas/videos/film.bin"


def run_containers(host):
    """Starts and stops groups of containers with the link operations of a container runtime."""
    with contextlib.closing(NetworkNamespace()) as containers:
        indexes = range(0 if IS_CONTROL else CONTAINER_COUNT)
        for _ in range(CYCLE_COUNT):
            for index in indexes:
                host.run_ip(
                    f"link add veth{index} type veth peer name eth{index} netns {containers.holder.pid}",
                    f"link set veth{index} master docker0 up",
                )
                containers.run_ip(f"link set eth{index} up")
            time.sleep(1.2)
            for index in indexes:
                host.run_ip(f"link set veth{index} nomaster", f"link delete veth{index}")
            time.sleep(0.3)


def find_violation(fixture):
    nas_host, laptop_host = fixture.create_host("nas", "10.77.0.2"), fixture.create_host("laptop", "10.77.0.3")
    nas_host.run_ip("link add docker0 type bridge", "link set docker0 up")
    nas = fixture.start_device("nas", namespace=nas_host)
    laptop = fixture.start_device("laptop", nas, namespace=laptop_host)
    (fixture.root / "videos").mkdir()
    (fixture.root / "videos/film.bin").write_bytes(os.urandom(2_000_000))
    nas.add_volume(fixture.root / "videos")
    wait_for_convergence(nas, laptop)
    laptop.call_api("PUT", "cache", size="0")  # Each read then stands for a file that was not read before.

    thread = threading.Thread(target=run_containers, args=(nas_host,), daemon=True)
    thread.start()
    read_count, failures = 0, []
    while thread.is_alive():
        read_count += 1
        try:
            status, _ = laptop.send_request("GET", "content", path=FILE_PATH)
            failures += [] if status == 200 else [f"status {status}"]
        except (http.client.IncompleteRead, ConnectionError):
            failures.append("short response")
        time.sleep(0.01)
    disconnect_count = nas.log_path.read_text().count("has lost the address")
    print(f"{read_count} reads, {len(failures)} failures, {disconnect_count} disconnects")
    if disconnect_count:
        return (
            f"{CONTAINER_COUNT * CYCLE_COUNT} container stops closed the link "
            f"{disconnect_count} times for a lost address that never changed; "
            f"{len(failures)} of {read_count} reads failed: {sorted(set(failures))}"
        )
    return None


run_case(find_violation)
