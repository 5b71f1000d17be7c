"""An acknowledged upload survives a power loss, and a full disk leaves no partial file.

Clients add, replace, move and delete files through a laptop while the NAS loses power. Afterwards each acknowledged
content is listed under its name, or is a version if a later request has replaced it, and every file on the disk is
whole. Then the disk fills up. `--control` omits the power losses; `--xfs` replaces ext4.
"""

import contextlib
import hashlib
import http.client
import itertools
import json
import os
import random
import sys
import threading

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case, simulate_power_loss

VOLUME = "/Devices/nas/store"
POWER_LOSS_COUNT = 3
ACKNOWLEDGEMENTS_PER_ROUND = 40


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()


def send_request(device, method, target, body=b"", **headers):
    with contextlib.closing(device.open_api_connection()) as connection:
        connection.request(method, target, body, {"Authorization": f"Bearer {device.api['token']}", **headers})
        response = connection.getresponse()
        return response.status, response.read()


class Client(threading.Thread):
    """Writes until a request fails. `history` has, by path, each attempted digest and whether it was acknowledged."""

    def __init__(self, device, name, is_stopped):
        super().__init__(name=name)
        self.device, self.is_stopped, self.history = device, is_stopped, {}

    def count_acknowledgements(self):
        return sum(is_acknowledged for attempts in list(self.history.values()) for _, is_acknowledged in attempts)

    def run(self):
        generator = random.Random(self.name)
        with contextlib.suppress(OSError, http.client.HTTPException):
            for number in itertools.count():
                content = generator.randbytes(generator.choice([100, 50_000, 700_000]))
                if self.is_stopped.is_set() or not self.write_file(number, content):
                    return

    def write_file(self, number, content):
        path = f"{self.name}/new{number}/file" if number % 2 == 0 else f"{self.name}/replaced"
        url = f"/dav{VOLUME}/{path}"
        if number % 2 == 0:
            requests = [("PUT", f"/v1/uploads?directory={VOLUME}&name={path}", content, {})]
        elif number % 6 == 1:
            requests = [("PUT", url, content, {})]
        elif number % 6 == 3:
            requests = [("PUT", f"{url}.part", content, {}), ("MOVE", f"{url}.part", b"", {"Destination": url})]
        else:
            requests, content = [("DELETE", url, b"", {})], None
        attempt = [content and compute_digest(content), False]
        self.history.setdefault(path, []).append(attempt)
        attempt[1] = all(
            send_request(self.device, method, target, body, **headers)[0] < 300
            for method, target, body, headers in requests
        )
        return attempt[1]


def check_history(history, root, reader):
    """Yields the violations. Only a client's last request can be unacknowledged."""
    versions = {compute_digest(path.read_bytes()) for path in root.glob(".hometree/versions/**/*") if path.is_file()}
    for path, attempts in history.items():
        status, body = reader.send_request("GET", "content", path=f"{VOLUME}/{path}")
        current = compute_digest(body) if status == 200 else None if status == 404 else f"status {status}"
        acknowledged = [digest for digest, is_acknowledged in attempts if is_acknowledged]
        if current not in (attempts[-1][0], acknowledged[-1] if acknowledged else None):
            yield f"{path} is {current} after {attempts[-2:]}"
        if lost := set(acknowledged) - versions - {current, None}:
            yield f"{len(lost)} acknowledged versions of {path} are lost"
        if current and len(attempts) == 1 and acknowledged:
            if reader.call_api("GET", "digest", path=f"{VOLUME}/{path}")["sha256"] != current:
                yield f"{path} has lost its recorded digest"
    attempted = {digest for attempts in history.values() for digest, _ in attempts}
    for path in root.glob("client*/**/*"):
        if path.is_file() and compute_digest(path.read_bytes()) not in attempted:
            yield f"{path.relative_to(root)} is partial"


def check_full_disk(disk, root, writer):
    """Yields the violations of uploads that do not fit, with and without a stated length."""
    url = f"/dav{VOLUME}/kept"
    send_request(writer, "PUT", url, b"first")
    statistics = os.statvfs(root)
    with open(disk.mount_point / "filler", "wb") as filler:
        # The blocks that ext4 reserves for root count too.
        os.posix_fallocate(filler.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (8 << 20))
    block = os.urandom(1 << 20)
    for body in (block * 16, (block for _ in range(150))):
        status, response = send_request(writer, "PUT", url, body)
        if status != 507 or json.loads(response)["code"] != "storage_failure":
            yield f"an upload to a full disk got {status}: {response}"
    if send_request(writer, "GET", url) != (200, b"first"):
        yield "a refused upload has replaced its file"
    if leftovers := os.listdir(root / ".hometree/staging"):
        yield f"a refused upload has left {leftovers}"
    if send_request(writer, "PUT", url, b"second")[0] != 204:
        yield "a small upload fails after a refused one"


def find_violation(fixture):
    disk = fixture.create_file_system("disk", "xfs" if "--xfs" in sys.argv else "ext4")
    system_disk = fixture.create_file_system("system")
    root = disk.mount_point / "store"
    root.mkdir()
    laptop = fixture.start_device("laptop")
    nas = fixture.start_device("nas", laptop, home=system_disk.mount_point / "state")
    nas.run_cli("volume", "add", root, "--name", "store", "--managed")
    history = {}
    for round_number in range(POWER_LOSS_COUNT):
        wait_for_convergence(laptop, nas)
        is_stopped = threading.Event()
        clients = [Client(laptop, f"client{round_number}-{index}", is_stopped) for index in range(6)]
        for client in clients:
            client.start()
        if not wait_until(
            lambda: sum(client.count_acknowledgements() for client in clients) >= ACKNOWLEDGEMENTS_PER_ROUND
        ):
            is_stopped.set()
            return "the uploads stopped without a fault"
        if not IS_CONTROL:
            simulate_power_loss([disk, system_disk], [nas])
        is_stopped.set()
        for client in clients:
            client.join()
            history.update(client.history)
        if not IS_CONTROL:
            nas.start_process()
    wait_for_convergence(laptop, nas)
    nas.rescan_volumes()
    wait_for_convergence(laptop, nas)
    violations = list(check_history(history, root, laptop))
    if not wait_until(lambda: not os.listdir(root / ".hometree/staging"), 20):
        violations.append("staged files remain after the restart")
    violations.extend(check_full_disk(disk, root, laptop))
    return "; ".join(violations[:5])


run_case(find_violation)
