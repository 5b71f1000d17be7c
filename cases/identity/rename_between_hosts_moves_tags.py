"""Entries of a portable drive keep their IDs and tags if they are renamed before a second host first scans them.

Cause: only the first host knew their inodes, so the second took each reused name for a save.
--control has the second host scan the drive before the renames.
Found by: the independent test of the operator's tools.
"""

from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case

NEW_PATHS = {"second": "third", "draft": "second", "Inbox": "2019"}


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "Inbox").mkdir()
    for path in "second", "draft", "Inbox/scan":
        (drive.path / path).write_text(path)
    drive.scan_on(home, *([cabin] if IS_CONTROL else []))
    expected = {}
    for old_path, new_path in (NEW_PATHS | {"Inbox/scan": "2019/scan"}).items():
        home.edit_entry(f"/Devices/travel/{old_path}", add_tags=[old_path])
        expected[new_path] = home.stat_path(f"/Devices/travel/{old_path}")
    for old_path, new_path in NEW_PATHS.items():
        (drive.path / old_path).rename(drive.path / new_path)
    (drive.path / "Inbox").mkdir()
    (drive.path / "Inbox/scan").write_text("an unrelated file")
    drive.scan_on(cabin, home, cabin)

    for path in "Inbox/scan", "Inbox":
        if tags := cabin.stat_path(f"/Devices/travel/{path}")["tags"]:
            return f"the unrelated {path} has the tags {tags}"
    for path, original in expected.items():
        entry = cabin.stat_path(f"/Devices/travel/{path}")
        if (entry["id"], entry["tags"]) != (original["id"], original["tags"]):
            return f"{path} is {entry['id']} with {entry['tags']} instead of {original['id']} with {original['tags']}"


run_case(find_violation)
