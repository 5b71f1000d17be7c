"""Detaching a file from two missing files that were attached to it leaves two missing files, each with its own note.

Cause: Detachment.writeTo writes an edge between all former neighbors of the entry, which were never connected to
each other. --control: only one file is attached.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: of 2 files was listed as missing; when they returned

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        names = ["gran.jpg", "dog.jpg"]
        for name in names + ["car.jpg"]:
            write_file(root / "photos" / name)
        desktop.add_volume(root / "photos")
        prefix = "/Devices/desktop/photos/"
        ids = [desktop.get_id(prefix + name) for name in names]
        for name in names:
            desktop.edit_entry(prefix + name, set={"note": name})
            (root / "photos" / name).rename(root / name)
        desktop.rescan_volumes()
        for missing_id in ids[:1] if IS_CONTROL else ids:
            desktop.run_cli("missing", "attach", missing_id, prefix + "car.jpg")

        desktop.run_cli("detach", prefix + "car.jpg")
        missing_count = len(desktop.list_missing())
        for name in names:
            (root / name).rename(root / "photos" / name)
        desktop.rescan_volumes()
        notes = [desktop.get_note(prefix + name) for name in names]
        if missing_count != 2 or notes != names:
            return (
                f"after detach, {missing_count} of 2 files was listed as "
                f"missing; when they returned, {names} had the notes {notes}"
            )


run_case(find_violation)
