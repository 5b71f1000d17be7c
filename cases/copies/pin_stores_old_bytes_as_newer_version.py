#!/usr/bin/env python3
"""A read never returns the bytes of one version under the ETag of another (P2, CON1).

Trigger: a laptop that is away has its one link with the home device that stops answering. Meanwhile the other home
device saves a pinned file with the same size, and the laptop reads it before its tree lists that version. With
--control the laptop does not read it until then.

Cause: PinPlan pins the served version, and RetainedContent.tryCopyPinned filled that entry with the pinned bytes
that had the digest of the listed version.
"""

import os
import signal

from away_support import Internet, Relay, add_relays, require_condition
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

FILE_BYTES = 20_000


def find_violation(fixture):
    internet = Internet(fixture)
    for index, site in enumerate([internet.home, internet.hotel]):
        site.router.run_ip(f"link set lan address 02:00:00:00:00:0{index + 1}")
    nas = internet.home.start_device("nas")
    desktop, laptop = (internet.home.start_device(name, nas) for name in ("desktop", "laptop"))
    add_relays([Relay(internet, 7000)], nas, desktop, laptop)
    for device in nas, desktop:
        (fixture.root / device.name).mkdir()
        (fixture.root / device.name / "notes.db").write_bytes(os.urandom(FILE_BYTES))
        device.add_volume(fixture.root / device.name)
    wait_for_convergence(nas, desktop, laptop)
    laptop.call_api("PUT", "pins", path="/Devices")
    require_condition("the pin is ready", lambda: laptop.call_api("GET", "pins")["ready"])
    wait_for_convergence(nas, desktop, laptop)
    laptop.kill_process()
    internet.hotel.attach_host(laptop.namespace)
    laptop.start_process()
    require_condition("the laptop has routes", lambda: all(peer["route"] for peer in laptop.get_status()["peers"]))
    wait_for_convergence(nas, desktop, laptop)
    linked, owner = (nas, desktop) if "nas" in laptop.list_connected_peers() else (desktop, nas)
    linked.process.send_signal(signal.SIGSTOP)
    path, new_content = f"/Devices/{owner.name}/{owner.name}/notes.db", os.urandom(FILE_BYTES)
    (fixture.root / owner.name / "notes.db").write_bytes(new_content)
    owner.rescan_volumes()
    if not IS_CONTROL:
        laptop.send_request("GET", "content", path=path)
        wait_until(lambda: laptop.call_api("GET", "pins")["ready"], 10)
    linked.process.send_signal(signal.SIGCONT)
    wait_for_convergence(nas, desktop, laptop)
    require_condition("the pin is ready again", lambda: laptop.call_api("GET", "pins")["ready"])
    status, content = laptop.send_request("GET", "content", path=path)
    if (status, content) != (200, new_content):
        return f"expected the saved bytes after convergence, got status {status} and {len(content)} other bytes"
    return None


run_case(find_violation)
