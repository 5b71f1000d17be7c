#!/usr/bin/env python3
"""A wrong session token from a read-only, limited phone makes a member that was never restored refuse every client.

Promise (P2; docs/security.md): a device lists its tree without its peers, and a session token "is not a credential:
it only names a state that the client has seen".

Trigger: the NAS is in sync with the desktop, and has not met the laptop since its start. The phone sends a token whose
sequence numbers are too high and whose checksum is valid. The refusal survives a restart. With --control the token is
unchanged.

Cause (read in the code): SessionGate.detectRollback stores any client's token as a proven loss. Version 0.4.0 ignored
tokens once it had met a peer, and stored nothing.
"""

import base64
import io

from disk_support import IS_CONTROL, run_case, start_household
from household import wait_for_convergence
from phone_support import enable_lan_listener, send_lan_request

HEADER_BYTE_COUNT, STREAM_BYTE_COUNT = 6, 8
# 16,384 as a varint.
HIGH_SEQUENCE = b"\x80\x80\x01"
CRC32C_POLYNOMIAL = 0x82F63B78


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ CRC32C_POLYNOMIAL * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def raise_sequences(session_token):
    """The header of `session_token` has the format version, the household's tag and the number of streams."""
    reader = io.BytesIO(base64.urlsafe_b64decode(session_token + "=="))
    data = reader.read(HEADER_BYTE_COUNT)
    for _ in range(data[-1]):
        data += reader.read(STREAM_BYTE_COUNT) + HIGH_SEQUENCE
        while reader.read(1)[0] & 0x80:
            pass
    return base64.urlsafe_b64encode(data + compute_crc32c(data).to_bytes(4)).decode().rstrip("=")


def find_violation():
    with start_household("nas", "desktop", "laptop") as (_, nas, desktop, laptop):
        laptop.kill_process()
        nas.stop_process()
        nas.start_process()
        nas.create_album("/Stories")
        port = enable_lan_listener(nas)
        grant = {"name": "tablet", "read_only": True, "folders": ["/Stories"]}
        token = nas.call_api("POST", "lan/clients", grant)["token"]
        wait_for_convergence(nas, desktop)

        session_token = nas.session_token if IS_CONTROL else raise_sequences(nas.session_token)
        headers = {"Hometree-Session": session_token}
        status, content = send_lan_request(port, token, "GET", "/v1/list?path=/Stories", headers=headers)
        if status != (200 if IS_CONTROL else 503):
            raise RuntimeError(f"the phone's request returned {status}: {content[:200]}")
        statuses = [nas.send_request("GET", "list", path="/")[0]]
        nas.stop_process()
        nas.start_process()
        statuses.append(nas.send_request("GET", "list", path="/")[0])
        if statuses != [200, 200]:
            return f"expected the owner's listing before and after a restart; got the statuses {statuses}"
        return None


run_case(find_violation)
