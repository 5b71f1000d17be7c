"""A phone's offline listings and searches equal those of the device (docs/phones.md; PHO1, TRE7).

Trigger: a file has two compared copies with annotations, one of them outside a limited phone's folders. Online, the
phone's search lists the file without the tag and rating of the copy that it may see; offline, with them. So one state
has two answers. --control leaves the outside copy without annotations.
Cause (inferred): `ScopedView.restrictDetails` drops the merged annotations of all copies if any one is outside the
scope. `LocalView.#readPage` in web/offline/local-view.js merges those of the visible ones.
"""
# Expected failure: online and [('a.txt', ['first', 'second']

from household import start_household
from member_support import read_json
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

VOLUME = "/Devices/nas/disk"


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", dict.fromkeys(["kids/a.txt", "kids/bb.txt", "private/ccc.txt"], "equal " * 1000))
        nas.add_volume(root / "disk")
        require_condition(lambda: nas.call_api("GET", "search", rule="ext:txt")["total_count"] == 1, "the comparison")
        nas.edit_entry(f"{VOLUME}/kids/a.txt", add_tags=["first"])
        nas.edit_entry(f"{VOLUME}/kids/bb.txt", add_tags=["second"], set={"rating": "5"})
        if not IS_CONTROL:
            nas.edit_entry(f"{VOLUME}/private/ccc.txt", add_tags=["private"])
        with start_phone(root, nas, folders=[f"{VOLUME}/kids"]) as phone:
            def search_files() -> list[tuple]:
                entries = read_json(phone, "search", rule="ext:txt", annotations=True)["entries"]
                return [(entry["name"], sorted(entry.get("tags") or []), int(entry.get("rating") or 0))
                        for entry in entries]

            online = search_files()
            phone.disconnect_network()
            offline = search_files()
            return None if online and online == offline else f"the search lists {online} online and {offline} offline"


run_phone_case(find_violation)
