"""A wrong clock affects no other record; all devices share one authority, which only `--new-authority` replaces.

A phone is paired with the desktop. The NAS was off at that time, boots in 1970 without a network, and gets `lan
enable`, which creates a second authority that expires in 1999. AuthorityStore.listRevisions selects the authority
with the lowest wall-clock timestamp, and nothing checks its validity. After the clock is corrected and the devices
sync, the desktop too serves the expired authority, permanently, so every paired phone fails its TLS handshake.
`--control` keeps the NAS's clock correct. `--damaged-store` needs no command on the NAS: its listener was enabled
earlier, and LanAccess.restoreListener creates the authority at a start with a lost store.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""


import shutil
import socket
import ssl
import sys
import time

from household import wait_for_convergence
from network_support import IS_CONTROL, find_free_port, run_case

HAS_DAMAGED_STORE = "--damaged-store" in sys.argv


def find_handshake_error(port, authority):
    try:
        with socket.create_connection(("127.0.0.1", port), 30) as connection:
            ssl.create_default_context(cadata=authority).wrap_socket(connection, server_hostname="127.0.0.1").close()
    except ssl.SSLCertVerificationError as error:
        return error.verify_message
    return None


def enable_lan(device):
    port = find_free_port()
    device.run_cli("lan", "enable", "--listen", f"127.0.0.1:{port}")
    return port


def find_violation(fixture):
    desktop = fixture.start_device("desktop")
    nas = fixture.start_device("nas", desktop)
    if not HAS_DAMAGED_STORE:
        nas.kill_process()
    desktop_port = enable_lan(desktop)
    installed_authority = desktop.send_request("GET", "lan/authority.crt")[1]
    if error := find_handshake_error(desktop_port, installed_authority):
        raise RuntimeError(f"the first handshake failed: {error}")
    if HAS_DAMAGED_STORE:
        wait_for_convergence(desktop, nas)
        enable_lan(nas)
        nas.kill_process()
        shutil.rmtree(nas.home / "store")

    desktop.call_api("POST", "sync/pause")
    nas.set_clock_offset(0 if IS_CONTROL else 60 - time.time())
    nas.start_process()
    if not HAS_DAMAGED_STORE:
        enable_lan(nas)
    nas.call_api("GET", "lan")
    nas.set_clock_offset(0)
    desktop.call_api("POST", "sync/resume")
    wait_for_convergence(desktop, nas)

    if error := find_handshake_error(desktop_port, installed_authority):
        offered_error = find_handshake_error(desktop_port, desktop.send_request("GET", "lan/authority.crt")[1])
        return f"the desktop's phone fails with '{error}', and with the authority offered now with '{offered_error}'"
    return None


run_case(find_violation)
