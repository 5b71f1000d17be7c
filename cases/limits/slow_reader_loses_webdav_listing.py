"""A WebDAV client that keeps reading receives a whole listing (DAV1; api.md disconnects only one that stops).

Trigger: the client reads the listing of 10,001 files at 20 KB/s, which is 25 entries a second, and never pauses for
more than a second. The device closes the connection within the body. The control lists 10,000 files in the same way.

Cause: Exchange.reserveListing set the idle timeout of bulk requests, 20 s. The kernel reports a socket as writable
only once a third of its buffer of up to 4 MB is free, so the device saw no progress for longer than that.
"""

import contextlib
import http.client
import time
import urllib.parse

from household import run_case, start_household
from limits_support import create_memory_directory, write_file
from scale_support import IS_CONTROL

FILE_COUNT = 10_000 if IS_CONTROL else 10_001
READ_BYTES = 10_000
READ_INTERVAL_S = 0.5
SLOW_READ_COUNT = 100


def find_violation() -> str | None:
    with create_memory_directory() as disk, start_household("nas") as (_, nas):
        (disk / "media").mkdir()
        for index in range(FILE_COUNT):
            write_file(disk / "media" / f"{index:0240}")
        nas.add_volume(disk / "media")
        address = urllib.parse.urlsplit(nas.api["url"]).netloc
        with contextlib.closing(http.client.HTTPConnection(address, timeout=300)) as connection:
            headers = {"Authorization": f"Bearer {nas.api['token']}", "Depth": "1"}
            connection.request("PROPFIND", "/dav/Devices/nas/media", headers=headers)
            response = connection.getresponse()
            if response.status != 207:
                raise RuntimeError(f"PROPFIND returned {response.status}; expected 207")
            body = bytearray()
            with contextlib.suppress(OSError, http.client.IncompleteRead):
                for _ in range(SLOW_READ_COUNT):
                    body += response.read(READ_BYTES)
                    time.sleep(READ_INTERVAL_S)
                while piece := response.read(READ_BYTES):
                    body += piece
        entry_count = body.count(b"</D:response>") - 1
        return None if entry_count == FILE_COUNT else f"the listing ended after {entry_count} of {FILE_COUNT} entries"


run_case(find_violation)
