"""An annotation follows a moved file whose name, size and mtime are unchanged and match no other file.

Trigger: 20 DVD copies each have a VIDEO_TS/VTS_01_1.VOB of one size, with distinct contents and mtimes. The NAS
tags them while the laptop is stopped, and they move to the NAS. The control has 16. Each file has exactly one
match. Cause: ContentMatcher.sourcesByNames is keyed by name without the mtime or digest, and
ContentMatcher.addBounded drops every source beyond MAX_SOURCES_PER_KEY (16). Matched sources keep their slots, so
no later round recovers.

Found by: the independent test of scale and limits, on bf24f69.
"""

# Expected failure: moved files have their tag; missing

import os
import shutil
import time

from household import run_case, start_household, wait_for_convergence, wait_until
from scale_support import IS_CONTROL, list_entries

FILE_COUNT = 16 if IS_CONTROL else 20


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):

        def count_followed_tags():
            return sum(
                nas.stat_path(f"/Devices/nas/media/{path}")["tags"] == [f"film{index}"]
                for index, path in enumerate(paths)
            )

        paths = [f"films/film{index}/VIDEO_TS/VTS_01_1.VOB" for index in range(FILE_COUNT)]
        for index, path in enumerate(paths):
            disk_path = root / "home" / path
            disk_path.parent.mkdir(parents=True)
            disk_path.write_bytes(os.urandom(2048))
            os.utime(disk_path, (1_500_000_000 + index * 86_400,) * 2)
        laptop.add_volume(root / "home")
        nas.add_volume(root / "media")
        wait_for_convergence(laptop, nas)
        laptop.process.terminate()
        laptop.process.wait()
        for index, path in enumerate(paths):
            nas.edit_entry(f"/Devices/laptop/home/{path}", add_tags=[f"film{index}"])
        shutil.copytree(root / "home/films", root / "media/films")
        shutil.rmtree(root / "home/films")
        laptop.start_process()
        laptop.rescan_volumes()
        nas.rescan_volumes()
        wait_for_convergence(laptop, nas)
        time.sleep(5)
        nas.rescan_volumes()
        if wait_until(lambda: count_followed_tags() == FILE_COUNT):
            return None
        return (
            f"{count_followed_tags()} of {FILE_COUNT} moved files have "
            f"their tag; missing: {len(list_entries(nas, 'missing'))}"
        )


run_case(find_violation)
