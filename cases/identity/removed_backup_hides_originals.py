"""`volume restore` undoes `volume remove`, and a hidden directory hides only the files below it.

Trigger: a backup directory is hidden, and its volume is removed and restored. Cause: VolumeRoles counts a removed
volume's entries as deleted, DirectoryMatcher.isCopyOf matches the original directory, which so shares `hidden`, and
AttachedVolumes.restoreVolume leaves that edge. --control: the volume is not removed.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: after remove and restore, /Photos lists

import shutil

from disk_support import IS_CONTROL, run_case, start_household, wait_for_convergence, wait_until, write_file


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):

        def wait_for_matching():
            for device in (nas, laptop):
                wait_for_convergence(laptop, nas)
                device.wait_for_comparison()

        for number in range(3):
            write_file(root / f"home/Photos/IMG_000{number}.JPG", mtime=1_500_000_000.5)
        shutil.copytree(root / "home/Photos", root / "backup/Photos")
        laptop.add_volume(root / "home")
        nas.add_volume(root / "backup")
        nas.edit_entry("/Devices/nas/backup/Photos", set={"hidden": "true"})
        nas.call_api("PUT", "folders", {"rule": "kind:photo"}, path="/Photos")
        wait_for_matching()
        expected_names = laptop.list_names("/Photos")
        assert len(expected_names) == 3, f"expected 3 photos, got {expected_names}"

        for command in () if IS_CONTROL else (["remove", "backup", "--yes"], ["restore", "backup"]):
            nas.run_cli("volume", *command)
            wait_for_matching()
        if not wait_until(lambda: laptop.list_names("/Photos") == expected_names, 10):
            attributes = laptop.stat_path("/Devices/laptop/home/Photos")["attributes"]
            return (
                f"after remove and restore, /Photos lists {laptop.list_names('/Photos')} "
                f"and the laptop's own directory has {attributes}"
            )


run_case(find_violation)
