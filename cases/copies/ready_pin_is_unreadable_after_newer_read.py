#!/usr/bin/env python3
"""A pin stays `ready`, and its file `cached`, although the device refuses to read that file without a network.

Promise (CON6, WEB3): `ready` of GET /v1/pins is "whether every pinned file is readable with no network", and
`availability` predicts a read.

Trigger: a laptop that is away has its one link with the home device that stops answering. Meanwhile it reads the
beginning of a pinned video that the other home device has just replaced, and then loses its network. With --control
it does not read the video before that.

Cause (read in the code, not confirmed by a change): UnlistedRevisions.resolveNewest makes every later read require
the served revision, while PinPlan, PinReporter and ContentService.getAvailability consider only the listed one.
"""
# Expected failure: expected a readable file or a pin that is not ready

import contextlib
import json
import os
import signal

from away_support import Internet, Relay, add_relays, require_condition
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case

VIDEO_BYTES = 30_000_000


def read_first_bytes(device, path):
    with contextlib.closing(device.open_api_connection()) as connection:
        connection.request("GET", f"/v1/content?path={path}",
                           headers={"Authorization": f"Bearer {device.api['token']}", "Range": "bytes=0-999"})
        return connection.getresponse().read()


def find_violation(fixture):
    internet = Internet(fixture)
    for index, site in enumerate([internet.home, internet.hotel]):
        site.router.run_ip(f"link set lan address 02:00:00:00:00:0{index + 1}")
    nas = internet.home.start_device("nas")
    desktop, laptop = (internet.home.start_device(name, nas) for name in ("desktop", "laptop"))
    add_relays([Relay(internet, 7000)], nas, desktop, laptop)
    for device in nas, desktop:
        (fixture.root / device.name).mkdir()
        (fixture.root / device.name / "video.mp4").write_bytes(os.urandom(VIDEO_BYTES + len(device.name)))
        device.add_volume(fixture.root / device.name)
    wait_for_convergence(nas, desktop, laptop)
    laptop.call_api("PUT", "pins", path="/Devices")
    require_condition("the pin is ready", lambda: laptop.call_api("GET", "pins")["ready"])
    laptop.kill_process()
    internet.hotel.attach_host(laptop.namespace)
    laptop.start_process()
    require_condition("the laptop has routes", lambda: all(peer["route"] for peer in laptop.get_status()["peers"]))
    wait_for_convergence(nas, desktop, laptop)
    linked, owner = (nas, desktop) if "nas" in laptop.list_connected_peers() else (desktop, nas)
    linked.process.send_signal(signal.SIGSTOP)
    path, new_content = f"/Devices/{owner.name}/{owner.name}/video.mp4", os.urandom(VIDEO_BYTES)
    (fixture.root / owner.name / "video.mp4").write_bytes(new_content)
    owner.rescan_volumes()
    if not IS_CONTROL and read_first_bytes(laptop, path) != new_content[:1000]:
        raise RuntimeError("the laptop did not read the beginning of the new version")
    laptop.call_api("POST", "sync/pause")
    status, content = laptop.send_request("GET", "content", path=path)
    is_ready, availability = laptop.call_api("GET", "pins")["ready"], laptop.stat_path(path)["availability"]
    if status != 200 and (is_ready or availability == "cached"):
        return (f"expected a readable file or a pin that is not ready; got ready={is_ready}, availability="
                f"{availability} and status {status}: {json.loads(content)['detail']}")
    return None


run_case(find_violation)
