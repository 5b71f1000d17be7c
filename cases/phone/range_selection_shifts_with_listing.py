"""A selection stays on its entries as changes arrive.

Trigger: files arrive just before a Shift click whose range exceeds the loaded entries.
Cause: the range was loaded by the indexes of an older listing. --control adds no files.
Found by: the independent test of phones and the page.
"""

from core_support import create_volume, list_entries
from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_owner_browser, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        names = [f"f{index:03}.txt" for index in range(700)]
        create_volume(nas, root / "docs", names)
        with start_owner_browser(root, nas) as browser:
            browser.open_view("files", path="/Devices/nas/docs")
            browser.click_element(".entry", names[3])
            browser.run_script("document.querySelector('#entries').scrollTop = 52 * 495")
            browser.wait_for_text(".entry", names[500])
            # Delays the listing's reload until after the click.
            browser.run_script(
                "const send = fetch, clicked = new Promise((resolve) => addEventListener('click', resolve));"
                "window.fetch = async (url, options) => {"
                "  if (url.includes('v1/list')) await clicked;"
                "  return send(url, options); }"
            )
            write_files(root / "docs", {} if IS_CONTROL else {f"a{index}": "" for index in range(5)})
            nas.rescan_volumes()
            browser.run_script(
                "document.querySelector('#entry-500')"
                ".dispatchEvent(new MouseEvent('click', { bubbles: true, shiftKey: true }))"
            )
            browser.click_element(".selection-bar button", "Tag or rate")
            browser.type_keys("#added-tag", "chosen" + ENTER_KEY)
            tagged = require_condition(lambda: list_entries(nas, "search", rule="tag:chosen"), "the edit")
            if [entry["name"] for entry in tagged] != names[3:501]:
                return f"tagged {tagged[0]['name']} to {tagged[-1]['name']}, expected {names[3]} to {names[500]}"


run_phone_case(find_violation)
