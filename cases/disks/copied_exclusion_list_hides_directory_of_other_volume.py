"""Every file of a volume is listed unless it is excluded there (brief; VOL9); a copied marker is ignored.

Trigger: a NAS excludes a directory of its mirror. Files are later copied back to the laptop's volume with `rsync -a`.
The laptop's own directory leaves the tree at its next full scan, and its annotations become missing.
Cause (confirmed by reading): `.hometree/excluded` names no volume, so ExclusionList.listLostDirectories takes the list
of another volume for its own.
--control passes --exclude=.hometree.
"""
# Expected failure: expected ['2019', '2020'] in the laptop's volume, where nothing was excluded

from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell, wait_for_comparisons


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_file(root / "photos/2019/beach.jpg")
        write_file(root / "photos/2020/garden.jpg")
        run_shell("rsync -a photos/ mirror/", root)
        laptop.add_volume(root / "photos")
        nas.add_volume(root / "mirror")
        nas.run_cli("volume", "exclude", "/Devices/nas/mirror/2020")
        wait_for_comparisons(nas, laptop)
        run_shell(f"rsync -a {'--exclude=.hometree' if IS_CONTROL else ''} mirror/ photos/", root)
        wait_for_comparisons(nas, laptop)
        if (names := laptop.list_names("/Devices/laptop/photos")) != ["2019", "2020"]:
            return f"expected ['2019', '2020'] in the laptop's volume, where nothing was excluded; got {names}"


run_case(find_violation)
