"""A3: an annotation never lands on an unrelated file.

Three disks each have a file with one inode number and birth time, as when a script fills them at the same moment. The
laptop has two of them and the NAS the third. One file is tagged, and its volume is removed, which like a wipe makes its
entries sources of matches. The file is renamed and its disk is added again, so only its inode identifies it.
--control gives the files different birth times.

Cause: the matcher compared the inode of a deleted or retired entry with the inodes of every disk of every device.
"""

from core_support import list_entries
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case, run_command

EXPECTED_PATH = "/Devices/laptop/again/renamed.txt"


def create_volume_directory(fixture, name, birth_year):
    disk = fixture.create_file_system(f"{name}-disk", "ext4", size_bytes=16 << 20)
    (disk.mount_point / name).mkdir()
    (disk.mount_point / name / f"{name}.txt").touch()
    disk.unmount_image()
    for field in f"crtime {birth_year}0101000000", "crtime_extra 0":
        run_command("debugfs", "-w", "-R", f"set_inode_field {name}/{name}.txt {field}", disk.image_path)
    disk.mount_image()
    return disk.mount_point / name


def find_violation(fixture):
    directories = [
        create_volume_directory(fixture, name, 2020 + index if IS_CONTROL else 2020)
        for index, name in enumerate(["first", "second", "third"])
    ]
    laptop = fixture.start_device("laptop")
    nas = fixture.start_device("nas", laptop)
    for device, directory in zip([laptop, laptop, nas], directories):
        device.add_volume(directory)
    laptop.edit_entry("/Devices/laptop/first/first.txt", add_tags=["own"])
    laptop.rescan_volumes()
    laptop.run_cli("volume", "remove", "first")
    directory = fixture.root / "first-disk/again"
    directory.mkdir()
    (fixture.root / "first-disk/first/first.txt").rename(directory / "renamed.txt")
    laptop.add_volume(directory)
    wait_for_convergence(laptop, nas)
    nas.rescan_volumes()
    wait_for_convergence(laptop, nas)

    def list_tagged_paths():
        return [entry["path"] for entry in list_entries(laptop, "search", rule="tag:own show:copies")]

    wait_until(lambda: EXPECTED_PATH in list_tagged_paths())
    if (paths := list_tagged_paths()) != [EXPECTED_PATH]:
        return f"expected the tag only on {EXPECTED_PATH}, got {paths}"
    return None


run_case(find_violation)
