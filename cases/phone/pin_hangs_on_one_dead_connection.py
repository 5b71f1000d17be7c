"""A pin's download resumes after a lost connection (docs/phones.md, "Pins"; PHO6).

Trigger: the connection of a pin's download dies silently, as when a router drops its state, while the page's other
connections work. The page stays open and says "Getting ready" for ever. --control closes that connection instead.
Cause (inferred): `downloadContent` in web/offline/pin-download.js passes no `maxIdleMillis`, so `startDownload` in
web/offline/download.js starts its idle timeout only after a failed status request or a return to the page.
"""
# Expected failure: 75 s after the connection died

import contextlib
import os
import socket
import struct
import time

from household import start_household, wait_until
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

BYTES_ACKED_OFFSET = 120


def count_sent_bytes(connection: socket.socket) -> int:
    """Returns `tcpi_bytes_acked`, or 0 for a closed socket."""
    with contextlib.suppress(OSError):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
        return struct.unpack_from("Q", info, BYTES_ACKED_OFFSET)[0]
    return 0


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"trip/video.bin": os.urandom(20_000_000)})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.proxy.bytes_per_second = 500_000
            phone.pin_directory("/Devices/nas/disk/trip")
            phone.wait_for_text("#readiness", "Getting ready")
            time.sleep(5)
            download = max(list(phone.proxy.sockets), key=count_sent_bytes)
            if IS_CONTROL:
                download.shutdown(socket.SHUT_RDWR)
            else:
                phone.proxy.stalled_sockets.add(download)
            phone.proxy.bytes_per_second = None
            if not wait_until(lambda: "Ready for your trip" in phone.get_text("#readiness"), 75):
                return (f"75 s after the connection died, the page says {phone.get_text('#sync-state')!r} and"
                        f" {phone.get_text('#readiness')!r}; expected 'Ready for your trip'")
            return None


run_phone_case(find_violation)
