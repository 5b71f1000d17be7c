"""A notified write reaches the tree for every hard link on the device's watched volumes.

`--control` puts both links in one volume.
"""

import os

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file


def find_violation():
    with start_household("nas") as (root, nas):
        link_path = "downloads/link.mkv" if IS_CONTROL else "media/link.mkv"
        write_file(root / "downloads/film.mkv", size=1000)
        (root / "media").mkdir()
        os.link(root / "downloads/film.mkv", root / link_path)
        nas.add_volume(root / "downloads")
        nas.add_volume(root / "media")
        nas.wait_for_comparison()
        wait_until(lambda: nas.call_api("GET", "whereis", path="/Devices/nas/" + link_path)["other_entries"], 10)

        write_file(root / "downloads/film.mkv", size=2000)
        if not wait_until(lambda: nas.stat_path("/Devices/nas/" + link_path)["size"] == 2000, 20):
            return (
                f"20 s after a write of 2000 bytes, {link_path} is listed with "
                f"{nas.stat_path('/Devices/nas/' + link_path)['size']} bytes"
            )


run_case(find_violation)
