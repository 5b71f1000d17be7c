"""A phone does not say "Up to date" while its stored tree lacks a value (PHO2; phones.md).

Trigger: the browser loses the values that an interrupted sync has stored, and the first sync of the next visit fails.
--control lets that sync pass.
Cause: the one check of the store in each visit skipped the parts of the unfinished sync, which a later sync published.
"""

import time

from household import start_household, wait_until
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

VOLUME = "/Devices/nas/disk"
TRUNCATE_SCRIPT = """
const send = fetch;
window.fetch = async (url, options) => {
  const response = await send(url, options);
  return /offline.delta$/.test(url) ? new Response((await response.arrayBuffer()).slice(0, -1), response) : response;
};
"""
DELETE_STAGED_SCRIPT = """
const { readInventory, readManifest } = modules["offline/tree-store.js"];
const manifest = await readManifest();
const ranges = Object.entries((await readInventory(manifest)).parts)
  .filter(([key, { id }]) => key.startsWith("block:") && id !== manifest.parts[key]?.id)
  .map(([, { id }]) => IDBKeyRange.bound(id, `${id}!`));
await modules["offline/database.js"].deleteValues("chunks", ranges);
return ranges.length;
"""
CHECKED_SCRIPT = """
const store = modules["offline/tree-store.js"];
return store.storeState?.isComplete || !(await store.isStoreVerified());
"""
LIST_SCRIPT = """
return modules["core/api.js"].getJson("list", { path: arguments[0] })
  .then(({ entries }) => entries.map(({ name }) => name).join(), String);
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"a.txt": "a"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.open_view("pins")
            phone.wait_for_text("#sync-state", "Up to date")
            phone.run_script(TRUNCATE_SCRIPT)
            write_files(root / "disk", {"b.txt": "bb"})
            nas.rescan_volumes()
            require_condition(lambda: phone.run_script(PAGE_SCRIPT + DELETE_STAGED_SCRIPT), "a staged block")

            phone.stop_browser()
            phone.start_browser()
            phone.send_devtools_command("Network.enable")
            phone.send_devtools_command("Network.setBlockedURLs", urls=[] if IS_CONTROL else ["*/offline/delta"])
            start_time = time.time()
            phone.load_page("#/pins")
            wait_until(lambda: phone.run_script(PAGE_SCRIPT + CHECKED_SCRIPT))
            phone.send_devtools_command("Network.setBlockedURLs", urls=[])
            phone.wait_for_sync(start_time)
            phone.wait_for_text("#sync-state", "Up to date")

            phone.disconnect_network()
            names = phone.run_script(PAGE_SCRIPT + LIST_SCRIPT, VOLUME)
            return None if names == "a.txt,b.txt" else f'after "Up to date", the offline listing is {names!r}'


run_phone_case(find_violation)
