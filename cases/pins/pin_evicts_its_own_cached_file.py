"""Pinned content is never evicted, and a pin that was accepted as fitting becomes ready.

On a full disk, the pin's first downloads evicted a cached file of the same pin, whose owner was away, although other
cached content held enough space. PinFetcher protected a file only once its turn came. --control reads that file last,
so that it is evicted last.

Found by: the independent test of the clients.
"""

from client_support import IS_CONTROL, enter_mount_namespace, move_state_to_small_disk, require, stop_device
from household import run_case, start_household, wait_for_convergence, wait_until

MEBIBYTE = 1 << 20
TICKET_PATH = "/Devices/desktop/papers/ticket.trip"


def find_violation():
    with (
        start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop),
        move_state_to_small_disk(laptop, root / "disk"),
    ):
        (root / "media").mkdir()
        (root / "papers").mkdir()
        (root / "papers/ticket.trip").write_bytes(b"t" * MEBIBYTE)
        (root / "media/unrelated.bin").write_bytes(b"u" * 100 * MEBIBYTE)
        for index in range(8):
            (root / f"media/film-{index}.trip").write_bytes(bytes([index]) * (12 * MEBIBYTE + index))
        nas.add_volume(root / "media")
        wait_for_convergence(nas, desktop, laptop)
        desktop.add_volume(root / "papers")
        nas.run_cli("folder", "create", "/Trip", "--rule", "ext:trip")
        wait_for_convergence(nas, desktop, laptop)
        for path in sorted([TICKET_PATH, "/Devices/nas/media/unrelated.bin"], reverse=IS_CONTROL):
            require(wait_until(lambda path=path: laptop.send_request("GET", "content", path=path)[0] == 200), path)
        stop_device(desktop)
        require(laptop.stat_path(TICKET_PATH)["availability"] == "cached", f"{TICKET_PATH} is not cached")

        laptop.call_api("PUT", "pins", path="/Trip")

        if not wait_until(lambda: laptop.call_api("GET", "pins")["ready"], 30):
            return f"the pin is not ready, and its cached file is now {laptop.stat_path(TICKET_PATH)['availability']}"


enter_mount_namespace()
run_case(find_violation)
