"""`rclone sync` cannot delete a file once another client has spelled a parent of its destination otherwise (UPL4).

Promise (docs/uploads.md#camera-apps): a sync program mirrors its source to a managed volume, and the tree ignores case.

Trigger: one client syncs to Photos/ana, and another uploads to photos/bo, which renames Photos on the host. Each later
sync lists Photos/ana, gets 404 for the DELETE of a listed file, and fails. The same happens to a single client whose
destination is typed in another case. Version 0.4.0 deletes the file. `--control` uploads to Photos/bo.

Cause (confirmed): WebDavWriteEndpoints requires the listed case for every name of a DELETE's path, while PROPFIND
answers under any case, and HostedVolume.adoptSpelling renames parents that other clients use.
"""

from network_support import IS_CONTROL, run_case
from phone_support import write_files
from uploads_support import list_disk_files, require_webdav, run_rclone, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    source = fixture.root / "source"
    write_files(source, {"kept.jpg": "a photo", "deleted.jpg": "another photo"})
    if run_rclone(nas, "sync", source, "store:Photos/ana").returncode:
        raise RuntimeError("the first sync failed")
    require_webdav(nas, "MKCOL", "Photos/bo")
    require_webdav(nas, "PUT", f"{'Photos' if IS_CONTROL else 'photos'}/bo/beach.jpg", b"a beach")
    (source / "deleted.jpg").unlink()
    result = run_rclone(nas, "sync", source, "store:Photos/ana")
    names = [name.lower() for name in list_disk_files(root) if "/ana/" in name]
    if result.returncode or names != ["photos/ana/kept.jpg"]:
        return f"expected the sync to leave only Photos/ana/kept.jpg; got status {result.returncode} and {names}"


run_case(find_violation)
