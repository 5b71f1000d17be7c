"""`mv temple.jpg cover.jpg` between two old, indexed files keeps temple.jpg's ID and lists cover.jpg's note as
missing.

Cause: TemporaryFiles.hasTemporaryName accepts every name that starts with "temp" (temple, template, temperature),
and isNewerTemporarySibling has no time limit, so the rename counts as a save of cover.jpg. --control: the file is
named castle.jpg.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: it has the overwritten photo's note

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        name = "castle.jpg" if IS_CONTROL else "temple.jpg"
        write_file(root / "photos/cover.jpg", mtime=1_400_000_000)
        write_file(root / "photos" / name, mtime=1_500_000_000)
        desktop.add_volume(root / "photos")
        prefix = "/Devices/desktop/photos/"
        desktop.edit_entry(prefix + "cover.jpg", set={"note": "Grandma"})
        desktop.wait_for_comparison()
        expected_id = desktop.get_id(prefix + name)

        (root / "photos" / name).rename(root / "photos/cover.jpg")
        desktop.wait_for_comparison()
        has_same_id, note = desktop.get_id(prefix + "cover.jpg") == expected_id, desktop.get_note(prefix + "cover.jpg")
        if not has_same_id or note:
            return f"after its rename, {name} kept its ID: {has_same_id}; it has the overwritten photo's note: {note!r}"


run_case(find_violation)
