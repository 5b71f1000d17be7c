"""A client never sees a folder go back to an older state than one it already saw (brief; P3).

Trigger: the state directory of a laptop without volumes is restored with `cp -a` while the other member is off, and a
WebDAV client lists a folder again.
Cause (inferred from docs/operations.md): the device detects the restore by an inode and refuses paired clients, but
answers local clients that send no session token.
--control restarts the device without the restore.
"""
# Expected failure: expected new.txt, which the client had seen, or 503

import contextlib
import http.client
import urllib.parse

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell
from household import wait_for_convergence


def list_through_webdav(device):
    with contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc)) as connection:
        headers = {"Authorization": f"Bearer {device.api['token']}", "Depth": "1"}
        connection.request("PROPFIND", "/dav/Devices/nas/documents/", headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "documents/old.txt")
        nas.add_volume(root / "documents")
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        run_shell("cp -a laptop-home backup", root)
        laptop.start_process()
        write_file(root / "documents/new.txt")
        nas.rescan_volumes()
        wait_for_convergence(nas, laptop)
        require(b"new.txt" in list_through_webdav(laptop)[1], "new.txt was not listed")
        nas.stop_process()
        laptop.stop_process()
        if not IS_CONTROL:
            run_shell("rm -r laptop-home; cp -a backup laptop-home", root)
        laptop.start_process()
        status, body = list_through_webdav(laptop)
        if (status == 207 or IS_CONTROL) and b"new.txt" not in body:
            return f"expected new.txt, which the client had seen, or 503; got {status} without new.txt"


run_case(find_violation)
