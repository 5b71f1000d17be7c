"""Deleting a duplicate from the disk does not remove another, untouched file from an album.

Trigger: the album had both files; the duplicate is unlinked, tagged and deleted. The lost link remains as a
conflict. Cause: ContentMatcher connects the duplicate to the file that it coexisted with, and
Component.findValueRow lets the duplicate's later removal win against that file's own link. --control: the duplicate
was never in the album.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: deleting the unlinked duplicate removed keep/beach.jpg from /Album

import shutil

from disk_support import IS_CONTROL, run_case, start_household, wait_until, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        write_file(root / "photos/keep/beach.jpg")
        shutil.copytree(root / "photos/keep", root / "photos/duplicates")
        desktop.add_volume(root / "photos")
        kept_path, duplicate_path = (f"/Devices/desktop/photos/{name}/beach.jpg" for name in ("keep", "duplicates"))
        desktop.create_album("/Album", kept_path)
        desktop.wait_for_comparison()
        for route in () if IS_CONTROL else ("folders/link", "folders/unlink"):
            desktop.call_api("POST", route, {"folder": "/Album", "ids": [desktop.get_id(duplicate_path)]})
        desktop.edit_entry(duplicate_path, add_tags=["duplicate"])
        desktop.wait_for_comparison()
        assert desktop.list_names("/Album") == ["beach.jpg"], "unexpected links before the deletion"

        (root / "photos/duplicates/beach.jpg").unlink()
        desktop.wait_for_comparison()
        if wait_until(lambda: not desktop.list_names("/Album"), 5):
            return "deleting the unlinked duplicate removed keep/beach.jpg from /Album"


run_case(find_violation)
