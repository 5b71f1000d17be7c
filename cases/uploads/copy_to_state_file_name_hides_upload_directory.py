"""A phone's COPY writes a state directory's file, which removes every file of that directory from the tree.

Promise (docs/uploads.md#refusals, UPL5, UPL1, UPL3): the files of a state directory get 400 `invalid_path`, and
acknowledged files stay listed and count towards the quota.

Trigger: a text file that starts with "hometree state " is copied to the name "format". PUT and MOVE refuse that. After
the COPY, no client can list, read or delete anything in the directory. `--control` uses MOVE.

Cause (confirmed): EntryEditor.copyEntry lacks the check after the change that moveEntry and FileCommitter have.
"""
# Expected failure: expected 400 and both files in the listing

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, WebDavPhone, describe_response, require_webdav, send_webdav, start_nas


def find_violation(fixture):
    nas, _ = start_nas(fixture)
    phone = WebDavPhone(nas, upload=f"{VOLUME}/Ana")
    require_webdav(phone, "PUT", "Ana/photo.jpg", b"a photo")
    require_webdav(phone, "PUT", "Ana/note.txt", (nas.home / "format").read_bytes())
    response = send_webdav(phone, "MOVE" if IS_CONTROL else "COPY", "Ana/note.txt", destination="Ana/format")
    nas.rescan_volumes()
    if (names := nas.list_names(f"{VOLUME}/Ana")) != ["note.txt", "photo.jpg"] or response[0] != 400:
        return f"expected 400 and both files in the listing; got {describe_response(*response)} and {names}"


run_case(find_violation)
