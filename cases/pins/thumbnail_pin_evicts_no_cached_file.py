"""On a full disk, a pin of thumbnails evicts cached files.

Thumbnails have a cache of their own, which could evict only other thumbnails. --control leaves the disk half empty.

Found by: the independent test of the clients.
"""

from client_support import IS_CONTROL, create_media_file, enter_mount_namespace, move_state_to_small_disk, require
from household import run_case, start_household, wait_for_convergence, wait_until

FILM_PATH = "/Devices/nas/media/film.bin"


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop), move_state_to_small_disk(laptop, root / "disk"):
        (root / "media/photos").mkdir(parents=True)
        (root / "media/film.bin").write_bytes(b"f" * (70_000_000 if IS_CONTROL else 180_000_000))
        create_media_file(root / "media/photos/%03d.jpg", "testsrc2=s=800x600", "-frames", "80")
        nas.add_volume(root / "media")
        wait_for_convergence(nas, laptop)
        is_read = wait_until(lambda: laptop.send_request("GET", "content", path=FILM_PATH)[0] == 200)
        require(is_read, f"cannot read {FILM_PATH}")

        laptop.run_cli("pin", "/Devices/nas/media/photos", "--thumbnails")

        if not wait_until(lambda: laptop.call_api("GET", "pins")["ready"]):
            return f"the pin lacks {laptop.call_api('GET', 'pins')['pins'][0]['missing']}"


enter_mount_namespace()
run_case(find_violation)
