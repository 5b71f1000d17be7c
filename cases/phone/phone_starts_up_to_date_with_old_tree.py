"""The header of a phone does not say "Up to date" while its stored tree lacks a change of the member (B6).

Trigger: a phone with pending edits opens the page after the household has changed. The first status arrives before the
page has read its outbox, and the header says "Up to date" until the next one, above the old tree and with all edits
unsent. The requests for a delta are blocked only so that the tree is certainly old. --control keeps the page open.
Cause (confirmed by reading): `describeSyncState` in web/shell/header.js takes the initial `phoneState.manifest` of null
for "no stored tree", and `refreshState` in web/offline/background.js sets it last and does not redraw the header.
"""
# Expected failure: while the phone lacked new.txt

import time

from household import start_household
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

FILE_COUNT, START_COUNT = 1000, 3
TAG_SCRIPT = PAGE_SCRIPT + """
const { getJson, sendJson } = modules["core/api.js"];
const { entries } = await getJson("list", { path: "/Devices/nas/disk", limit: arguments[0] });
const edits = entries.map(({ id }) => ({ id, add_tags: ["trip"], base_revisions: {} }));
await sendJson("POST", "edits", {}, { edits });
"""
OBSERVER_SCRIPT = """
window.headerTexts = [];
new MutationObserver(() => {
  const text = document.getElementById("sync-state")?.textContent;
  if (text && text !== headerTexts.at(-1)?.[0]) headerTexts.push([text, performance.now()]);
}).observe(document, { childList: true, subtree: true, characterData: true });
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {f"{index}.txt": str(index) for index in range(FILE_COUNT)})
        nas.add_volume(root / "disk")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.run_script(TAG_SCRIPT, FILE_COUNT)
            write_files(root / "disk", {"new.txt": "new"})
            nas.rescan_volumes()
            for _ in range(START_COUNT):
                if not IS_CONTROL:
                    phone.stop_browser()
                    phone.start_browser()
                phone.send_devtools_command("Network.enable")
                phone.send_devtools_command("Network.setBlockedURLs", urls=["*/offline/delta"])
                phone.proxy.set_connected(True)
                if IS_CONTROL:
                    phone.run_script(OBSERVER_SCRIPT)
                else:
                    phone.send_devtools_command("Page.addScriptToEvaluateOnNewDocument", source=OBSERVER_SCRIPT)
                    phone.load_page()
                time.sleep(4)
                texts = phone.run_script("return [...headerTexts, ['', performance.now()]]")
                for (text, start_millis), (_, end_millis) in zip(texts, texts[1:]):
                    if text == "Up to date":
                        return (f"the header said 'Up to date' for {end_millis - start_millis:.0f} ms while the phone"
                                " lacked new.txt; expected 'Updating'")
            phone.send_devtools_command("Network.setBlockedURLs", urls=[])
            phone.wait_for_text("#sync-state", "Up to date")
            return None


run_phone_case(find_violation)
