"""P3 and API1: a client that sends back its session token never sees an older state on any device.

A laptop is receiving the NAS's backlog over a slow link. A client reads a file through the laptop and gets the new
version from the NAS. It then sends the token of that response to an offline desktop, which answers 200 with the older
version from its cache instead of `replica_behind`. With --control the laptop has caught up first.

Cause: an owner may serve a revision that has not replicated yet (UnlistedRevisions), but SessionGate.issueToken covers
only the replica's vector and the request's token, and not the revision in `Hometree-Revision`.
"""

import contextlib
import http.client
import urllib.parse

from core_support import IS_CONTROL, create_volume, start_proxied_household, write_random_notes
from household import run_case, wait_for_convergence, wait_until

PATH = "/Devices/nas/docs/plan.txt"


def read_content(device, token=None):
    """Returns the status, the bytes and the session token of the response."""
    headers = {"Authorization": f"Bearer {device.api['token']}", **({"Hometree-Session": token} if token else {})}
    address = urllib.parse.urlsplit(device.api["url"]).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request("GET", f"/v1/content?path={PATH}", headers=headers)
        response = connection.getresponse()
        return response.status, response.read(), response.getheader("Hometree-Session")


def find_violation():
    with start_proxied_household("nas", "laptop", "desktop") as (root, nas, laptop, desktop):
        file_ids = create_volume(nas, root / "docs", ["plan.txt", *(f"scan{index}.txt" for index in range(1000))])
        wait_for_convergence(nas, laptop, desktop)
        status, old_content, _ = read_content(desktop)
        assert status == 200, old_content

        laptop.call_api("POST", "sync/pause")
        write_random_notes(nas, list(file_ids.values()), 16_000)
        wait_for_convergence(nas, desktop)
        desktop.call_api("POST", "sync/pause")
        (root / "docs" / "plan.txt").write_text("the new version")
        nas.rescan_volumes()

        for device in (nas, laptop):
            device.proxy.bytes_per_second = None if IS_CONTROL else 50_000
        laptop.call_api("POST", "sync/resume")
        if IS_CONTROL:
            wait_for_convergence(nas, laptop)
        wait_until(lambda: laptop.stat_path(PATH)["availability"] == "online")

        status, content, token = read_content(laptop)
        assert (status, content) == (200, b"the new version"), (status, content)
        laptop.call_api("POST", "sync/pause")
        status, content, token = read_content(laptop, token)
        if (status, content) != (200, b"the new version"):
            return f"expected the laptop to go on serving the session from its cache; got {status} and {content}"
        status, content, _ = read_content(desktop, token)
        if status == 200 and content == old_content:
            return "the desktop served the old version with the token of a response that had the new version"


run_case(find_violation)
