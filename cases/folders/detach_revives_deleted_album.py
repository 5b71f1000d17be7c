"""A deleted album stays deleted until a person restores it or edits it concurrently.

Cause: a deleted folder retains its links, Detachment.copyValues copies them like any value, and
StoredFolders.deriveStatus takes the new link revision for an edit that the deletion had not seen. --control:
`detach` runs without `--keep-rest both`.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: detach restored the deleted /Album, which lists

from disk_support import IS_CONTROL, run_case, start_household, write_file


def find_violation():
    with start_household("desktop") as (root, desktop):
        for name in ("old.jpg", "new.jpg", "other.jpg"):
            write_file(root / "photos" / name)
        desktop.add_volume(root / "photos")
        prefix = "/Devices/desktop/photos/"
        old_id = desktop.get_id(prefix + "old.jpg")
        desktop.edit_entry(prefix + "old.jpg", add_tags=["holiday"])
        desktop.create_album("/Album", prefix + "old.jpg", prefix + "other.jpg")
        desktop.run_cli("folder", "delete", "/Album", "--yes")
        (root / "photos/old.jpg").unlink()
        desktop.rescan_volumes()
        desktop.run_cli("missing", "attach", old_id, prefix + "new.jpg")
        assert desktop.list_names("/") == ["Devices"], "the album was listed before detach"

        desktop.run_cli("detach", prefix + "new.jpg", *([] if IS_CONTROL else ["--keep-rest", "both"]))
        if desktop.find_entry("/Album"):
            return f"detach restored the deleted /Album, which lists {desktop.list_names('/Album')}"


run_case(find_violation)
