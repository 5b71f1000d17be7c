"""A search on a phone shows its own pending edits, online too, and never goes back (docs/phones.md; PHO2, P3).

Trigger: offline, 300 files get a tag, and `tag:trip` lists all of them. The network returns, with 50 ms of delay.
While the page delivers the edits one by one, the same search lists almost none. --control searches after the delivery.
Cause (inferred): `readFromDevice` in web/offline/tree-reads.js uses the stored tree with the queued edits for every
operation except `search`, for which it returns the device's matches, and only patches their tags.
"""
# Expected failure: once the network returned; expected 300

import time

from household import start_household
from member_support import PAGE_SCRIPT, read_json
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

FILE_COUNT = 300
TAG_SCRIPT = """
const { getJson, sendJson } = modules["core/api.js"];
const edits = [];
for (const { id } of (await getJson("list", { path: "/Devices/nas/disk", limit: 1000 })).entries)
  edits.push(modules["details/entry-edits.js"].buildEdit(await getJson("stat", { id }), { add_tags: ["trip"] }));
await sendJson("POST", "edits", {}, { edits });
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {f"{index:03}.txt": "x" * (index + 1) for index in range(FILE_COUNT)})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            def count_matches() -> int:
                return read_json(phone, "search", rule="tag:trip", limit=1)["total_count"]

            phone.disconnect_network()
            phone.run_script(PAGE_SCRIPT + TAG_SCRIPT)
            require_condition(lambda: count_matches() == FILE_COUNT, "the offline search")
            phone.proxy.response_delay_s = 0.05
            phone.connect_network()
            if IS_CONTROL:
                phone.wait_for_delivery()
            counts, deadline = [count_matches()], time.monotonic() + 60
            while phone.count_pending_edits() > 0 and time.monotonic() < deadline:
                counts.append(count_matches())
            phone.wait_for_delivery()
            if min(counts) != FILE_COUNT:
                return (f"tag:trip listed {FILE_COUNT} files offline, and {min(counts)} once the network returned;"
                        f" expected {FILE_COUNT}")
            return None


run_phone_case(find_violation)
