"""`versions restore` of a directory fails, yet it has replaced current files with old ones, and does not say so.

Promise (docs/uploads.md#versions, UPL4, CLI1): the command puts back that version's files, or is refused. Its one-line
error names only the file that it could not restore.

Trigger: a deleted directory is restored after it was created again, and one of its files' names now is a directory.
`--control` leaves that name free.

Cause (confirmed): EntryEditor.restoreVersion applies each move on its own, and applyChanges throws the first failure
after the others have taken effect. Their digests are not recorded either.
"""
# Expected failure: expected budget.txt to change only if that is reported

import re

from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, list_versions, require_webdav, start_nas


def find_violation(fixture):
    nas, root = start_nas(fixture)
    require_webdav(nas, "MKCOL", "papers")
    for name in ("budget.txt", "notes"):
        require_webdav(nas, "PUT", f"papers/{name}", b"old")
    require_webdav(nas, "DELETE", "papers")
    require_webdav(nas, "MKCOL", "papers")
    require_webdav(nas, "PUT", "papers/budget.txt", b"new")
    if not IS_CONTROL:
        require_webdav(nas, "MKCOL", "papers/notes")
    result = nas.run_cli("versions", "restore", f"{VOLUME}/papers", list_versions(nas)[0]["version"], check=False)
    is_restored = (root / "papers/budget.txt").read_bytes() == b"old"
    # A partial restore must give the name or the count of the restored files. A refusal may have any text.
    reports_partial_restore = re.search(r"budget\.txt|\b1 (of|file|other)\b", result.stdout + result.stderr)
    is_consistent = (result.returncode == 0 or reports_partial_restore) if is_restored else result.returncode != 0
    if not is_consistent or (IS_CONTROL and not is_restored):
        return (
            f"expected budget.txt to change only if that is reported; it is {'old' if is_restored else 'new'} "
            f"after status {result.returncode}: {result.stderr.strip()}"
        )


run_case(find_violation)
