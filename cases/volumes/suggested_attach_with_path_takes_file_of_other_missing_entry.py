"""`missing attach --suggested` takes a suggestion only if no other missing file resembles the entry as much (IDN5, A3).

Trigger: 2019/IMG_1.jpg is deleted, and 2020/IMG_1.jpg is replaced by edited/2020/IMG_1.jpg. The command is given the
path of 2019.
Cause (confirmed by reading): Suggestions.claimedRanks holds only the missing entries below that path.
--control gives no path.
"""
# Expected failure: expected the tags ['trip2020'] on edited/2020/IMG_1.jpg

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import list_tags, wait_for_comparisons

VOLUME_PATH = "/Devices/nas/photos"


def find_violation():
    with start_household("nas") as (root, nas):
        for year in "2019", "2020":
            write_file(root / f"photos/{year}/IMG_1.jpg")
        nas.add_volume(root / "photos")
        for year in "2019", "2020":
            nas.edit_entry(f"{VOLUME_PATH}/{year}/IMG_1.jpg", add_tags=[f"trip{year}"])
        write_file(root / "photos/edited/2020/IMG_1.jpg")
        wait_for_comparisons(nas)
        for year in "2019", "2020":
            (root / f"photos/{year}/IMG_1.jpg").unlink()
        wait_for_comparisons(nas)
        require(len(nas.list_missing()) == 2, "the two photos are not missing")
        for path_arguments in [[]] if IS_CONTROL else [[f"{VOLUME_PATH}/2019"], [f"{VOLUME_PATH}/2020"]]:
            nas.run_cli("missing", "attach", "--suggested", *path_arguments)
        if (tags := list_tags(nas, f"{VOLUME_PATH}/edited/2020/IMG_1.jpg")) != ["trip2020"]:
            return f"expected the tags ['trip2020'] on edited/2020/IMG_1.jpg; got {tags}"


run_case(find_violation)
