"""The first-run page offers a symbolic link as a subfolder, and the folder cannot be shared once that is unticked.

Promise: "Tick the folders to share, and untick any of their subfolders" (docs/guides/setup.md, WEB3).
Trigger: ~/Documents has a symbolic link to a directory. This case sends the page's two requests.
Cause (inferred from the code): LocalDirectoryEndpoints.listDirectories follows links, and ExcludedDirectory.readAll
does not, so it refuses the whole request.
--control makes the subfolder a directory.
"""
# Expected failure: with the offered subfolders ['Cloud', 'Private'] unticked, expected 200

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import list_tree, write_files


def find_violation():
    with Household() as household:
        documents = household.root / "Documents"
        write_files(household.root, "Documents/letter.txt", "Documents/Private/diary.txt", "Cloud/plan.txt")
        if IS_CONTROL:
            (household.root / "Cloud").rename(documents / "Cloud")
        else:
            (documents / "Cloud").symlink_to(household.root / "Cloud")
        laptop = household.add_device("laptop")
        offered = [child["name"] for child in laptop.call_api("GET", "directories", path=documents)["directories"]]
        body = {"path": str(documents), "name": "Documents", "exclude": offered}
        status, content = laptop.send_request("POST", "volumes", body)
        if status != 200:
            return f"with the offered subfolders {offered} unticked, expected 200, got {status} {content[56:]}"
        laptop.rescan_volumes()
        paths = list_tree(laptop, "/Devices/laptop/Documents")
        if "letter.txt" not in paths or any("/" in path for path in paths):
            return f"expected letter.txt and nothing below a subfolder, got {paths}"


run_case(find_violation)
