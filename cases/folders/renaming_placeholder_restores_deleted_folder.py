"""PATCH /v1/folders changes the given members and keeps the others; a saved deletion stays in effect.

A deleted folder is shown without its rule and links, above a subfolder that another device added concurrently.
Cause: FolderWriter.moveFolder calls writeLocation, which writes a live revision. That also restores the deleted
rule, links and subfolders on every device. FolderWriter.addLinks does the same through cancelDeletion. --control
renames the subfolder.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: after the rename, /Projects has the rule

from core_support import IS_CONTROL, create_volume, link_files, list_names, pause_sync
from household import run_case, start_household, wait_for_convergence


def find_violation():
    with start_household("desktop", "laptop") as (root, desktop, laptop):
        file_ids = create_volume(desktop, root / "files", ["linked.txt", "matched.pdf"])
        desktop.call_api("PUT", "folders", {"rule": "ext:pdf"}, path="/Work")
        desktop.call_api("PUT", "folders", {"rule": ""}, path="/Work/Old")
        link_files(desktop, "/Work", file_ids["linked.txt"])
        wait_for_convergence(desktop, laptop)
        with pause_sync(laptop, desktop):
            desktop.call_api("DELETE", "folders", path="/Work")
            laptop.call_api("PUT", "folders", {"rule": ""}, path="/Work/New")
        assert list_names(laptop, "/Work") == ["New"]
        if IS_CONTROL:
            laptop.call_api("PATCH", "folders", {"new_path": "/Projects/New"}, path="/Work/New")
        else:
            laptop.call_api("PATCH", "folders", {"new_path": "/Projects"}, path="/Work")
        wait_for_convergence(desktop, laptop)
        if (actual := list_names(desktop, "/Projects")) != ["New"]:
            return (
                f"after the rename, /Projects has the rule {desktop.stat_path('/Projects')['rule']!r} "
                f"and lists {actual}; expected '' and ['New']"
            )


run_case(find_violation)
