"""TRE7 and docs/tree.md#copies: an entry of a rule folder shows the annotations of all its copies, and `tag remove`
with its path removes the tag wherever it is.

Trigger: 250 copies of one file have the tag `old`, and one of them has a tag of its own. `tag remove /Old/FILE old`
prints "Saved" and exits with 0, but the folder with the rule `tag:old` still lists the file. Before that, the entry
lacks the one copy's own tag. No page of the manual states a limit.

Cause (confirmed by the control): CopyDetails.createDetails reads at most EntryDetails.MAX_ANNOTATED_COPIES (100) other
copies, and SetCommand.sendEdit edits only those in `annotated_copies`. --control uses 100 copies.
"""

import os

from core_support import IS_CONTROL, list_entries, list_names
from household import run_case, start_household, wait_until

COPY_COUNT = 100 if IS_CONTROL else 250


def create_copies(volume):
    for index in range(COPY_COUNT):
        path = volume / f"project{index:03}" / "logo.png"
        path.parent.mkdir(parents=True)
        path.write_text("the same logo")
        os.utime(path, (1_600_000_000 + 10 * index,) * 2)


def find_violation():
    with start_household("laptop") as (root, laptop):
        create_copies(root / "work")
        laptop.add_volume(root / "work")
        if not wait_until(lambda: len(list_entries(laptop, "search", rule="ext:png")) == 1):
            raise RuntimeError("the copies were not compared within 60 s")
        copies = list_entries(laptop, "search", rule="ext:png show:copies", sort="modified")
        laptop.call_api("POST", "edits", {"edits": [{"id": copy["id"], "add_tags": ["old"]} for copy in copies]})
        laptop.call_api("POST", "edits", {"edits": [{"id": copies[-1]["id"], "add_tags": ["licensed"]}]})
        laptop.call_api("PUT", "folders", {"rule": "tag:old"}, path="/Old")
        tags = laptop.stat_path("/Old/logo.png")["tags"]
        result = laptop.run_cli("tag", "remove", "/Old/logo.png", "old", check=False)
        names = list_names(laptop, "/Old")
        if tags != ["licensed", "old"] or result.returncode or names:
            return (
                f"expected the tags ['licensed', 'old'] and, after tag remove, an empty /Old; got the tags {tags}, "
                f"exit status {result.returncode} and the entries {names}"
            )


run_case(find_violation)
