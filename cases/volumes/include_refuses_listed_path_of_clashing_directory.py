"""`volume include`, and so the page's "Undo", refuses the path that `volume exclude` has just accepted.

Promise: "`volume include` with its old or present path brings it back" (docs/volumes.md, VOL9).
Trigger: the directory or one of its ancestors has a suffix in the tree, because a sibling's name differs only in case.
Cause (inferred from the code): ExclusionEndpoints.excludeDirectory resolves a tree path, and includeDirectory compares
the rest of that path with the names on the disk.
--control gives the sibling another name.
"""
# Expected failure: /Private/beach.jpg', 'photos~

from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import list_tree, write_files

VOLUME = "/Devices/laptop/home"


def find_violation():
    with Household() as household:
        home = household.root / "home"
        write_files(home, "Photos/Private/beach.jpg", "videos/hills.mp4" if IS_CONTROL else "photos/hills.jpg")
        laptop = household.add_device("laptop")
        laptop.add_volume(home)
        expected = list_tree(laptop, VOLUME)
        path = next(f"{VOLUME}/{path}" for path in expected if path.endswith("/Private"))
        laptop.run_cli("volume", "exclude", path)
        result = laptop.run_cli("volume", "include", path, check=False)
        if (paths := list_tree(laptop, VOLUME)) != expected:
            return f"expected {expected}, got {paths}; volume include said: {result.stderr.strip()}"


run_case(find_violation)
