"""After `detach`, no scanner gives the rejected annotations to the file again, also when the file moves to another
volume.

Cause: the rejection is stored on the file's old ID, and Edges.canConnect tests only the new ID, which is not yet in
that component. MatchRound.examineComponents never connects a component that has only a rejection. --control: the
file moves within its volume.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: after a move, the detached file has tags

import shutil

from disk_support import IS_CONTROL, move_across_volumes, run_case, start_household, wait_until, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        write_file(root / "photos/keep/beach.jpg")
        shutil.copytree(root / "photos/keep", root / "photos/duplicates")
        desktop.add_volume(root / "photos")
        desktop.add_volume(root / "archive")
        path = "/Devices/desktop/photos/keep/beach.jpg"
        desktop.edit_entry(
            "/Devices/desktop/photos/duplicates/beach.jpg", set={"hidden": "true"}, add_tags=["to-delete"]
        )
        desktop.wait_for_comparison()
        (root / "photos/duplicates/beach.jpg").unlink()
        desktop.wait_for_comparison()
        assert wait_until(lambda: desktop.stat_path(path)["tags"], 10), "the remaining copy was not matched"
        desktop.run_cli("detach", path)
        desktop.wait_for_comparison()
        assert not desktop.stat_path(path)["tags"], "detach left the tag on the file"

        new_path = "photos/2019/beach.jpg" if IS_CONTROL else "archive/2019/beach.jpg"
        if IS_CONTROL:
            (root / new_path).parent.mkdir()
            (root / "photos/keep/beach.jpg").rename(root / new_path)
        else:
            move_across_volumes(root / "photos/keep/beach.jpg", root / new_path)
        desktop.wait_for_comparison()
        if wait_until(lambda: desktop.stat_path("/Devices/desktop/" + new_path)["tags"], 5):
            details = desktop.stat_path("/Devices/desktop/" + new_path)
            return (
                f"after a move, the detached file has tags {details['tags']} "
                f"and attributes {details['attributes']} again"
            )


run_case(find_violation)
