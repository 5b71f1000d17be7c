"""`folder restore` returns an album with its links, or refuses; it does not irreversibly change another album.

docs/tree.md says that equal folders show as one, but `folder create` and `folder move` refuse a name that is in use.
Cause: FolderWriter.restoreFolder has no such check, and every later move or deletion applies to all merged records.
--control: the second album has another name.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: after restore and a rename, the two albums are one

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        write_file(root / "photos/old.jpg")
        write_file(root / "photos/new.jpg")
        desktop.add_volume(root / "photos")
        desktop.create_album("/Holiday", "/Devices/desktop/photos/old.jpg")
        desktop.run_cli("folder", "delete", "/Holiday", "--yes")
        desktop.create_album("/Trip" if IS_CONTROL else "/Holiday", "/Devices/desktop/photos/new.jpg")

        desktop.run_cli("folder", "restore", "/Holiday", check=False)
        desktop.run_cli("folder", "move", "/Holiday", "/Renamed", check=False)
        albums = {name: desktop.list_names("/" + name) for name in desktop.list_names("/") if name != "Devices"}
        if ["new.jpg"] not in albums.values():
            return f"after restore and a rename, the two albums are one: {albums}"


run_case(find_violation)
