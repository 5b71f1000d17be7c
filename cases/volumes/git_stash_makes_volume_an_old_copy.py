"""A change on a disk is listed within seconds (VOL2), and only a copy of a disk is `old_copy` (VOL4).

Trigger: a volume's root is a git repository. `git add -A` has committed `.hometree`, which nothing tells git to ignore.
`git stash -u` later removes a new file and resets the marker.
Cause (confirmed by reading): VolumeGuard.isCurrentDisk replaces an older marker on the recorded root only if every
recorded entry exists, although the deletion was notified.
--control has `.hometree` in .gitignore.
"""
# Expected failure: expected ['later.md', 'recipes.md'], and recipes.md to open

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import run_shell
from household import wait_until

GIT = "git -c user.name=test -c user.email=test@example.com"
VOLUME_PATH = "/Devices/laptop/notes"


def find_violation():
    with start_household("laptop") as (root, laptop):
        notes = root / "notes"
        write_file(notes / "recipes.md")
        laptop.add_volume(notes)
        if IS_CONTROL:
            (notes / ".gitignore").write_text(".hometree\n")
        run_shell(f"{GIT} init; {GIT} add -A; {GIT} commit -m notes", notes)
        write_file(notes / "draft.md")
        laptop.wait_for_comparison()
        require("draft.md" in laptop.list_names(VOLUME_PATH), "draft.md was not listed")
        run_shell(f"{GIT} stash -u", notes)
        write_file(notes / "later.md")

        def list_notes():
            return [name for name in laptop.list_names(VOLUME_PATH) if name.endswith(".md")]

        wait_until(lambda: list_notes() == ["later.md", "recipes.md"], 20)
        status, _ = laptop.send_request("GET", "content", path=f"{VOLUME_PATH}/recipes.md")
        if list_notes() != ["later.md", "recipes.md"] or status != 200:
            state = laptop.call_api("GET", "volumes")["volumes"][0]["state"]
            return (
                f"expected ['later.md', 'recipes.md'], and recipes.md to open; got {list_notes()} and status {status},"
                f" in the state {state}"
            )


run_case(find_violation)
