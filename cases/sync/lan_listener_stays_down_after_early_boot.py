"""Power loss needs no action; `status` names failing jobs, which are retried; a phone's edits get delivered.

The NAS has `lan enable --listen ADDRESS:PORT`. After a power cut it starts before the router has leased that
address again. LanAccess.restoreListener tries to bind once and is never repeated, so paired phones get "connection
refused" until a person restarts the device, and `status` has no warning. `--control` assigns the address before the
start.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""


import time

from household import wait_until
from network_support import IS_CONTROL, run_case

NAS_ADDRESS = "10.77.0.2"
LAN_PORT = 7443


def find_violation(fixture):
    nas_host, phone_host = fixture.create_host("nas", NAS_ADDRESS), fixture.create_host("phone", "10.77.0.3")
    nas = fixture.start_device("nas", namespace=nas_host)
    nas.run_cli("lan", "enable", "--listen", f"{NAS_ADDRESS}:{LAN_PORT}")
    nas.run_cli("lan", "pair", "phone")

    def can_connect(port):
        with phone_host.create_socket() as connection:
            connection.settimeout(2)
            return connection.connect_ex((NAS_ADDRESS, port)) == 0

    if not can_connect(LAN_PORT):
        raise RuntimeError(f"port {LAN_PORT} is closed before the trigger")
    nas.kill_process()
    if not IS_CONTROL:
        nas_host.run_ip("address flush dev eth0")
    nas.start_process()
    time.sleep(5)
    nas_host.replace_address(NAS_ADDRESS)
    if not wait_until(lambda: can_connect(nas.peer_port)):
        raise RuntimeError(f"peer port {nas.peer_port} is unreachable")
    if not wait_until(lambda: can_connect(LAN_PORT), 65):
        return f"port {LAN_PORT} is closed 65 s after the address returned; status errors: {nas.get_status()['errors']}"
    return None


run_case(find_violation)
