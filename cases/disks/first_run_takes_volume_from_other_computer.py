"""Ticking a copied "Documents" on the first-run page removes the other computer's "Documents" from the tree.

Promise: the tree has every file of every device (B10), and the page only asks which folders "to share"
(docs/guides/setup.md, WEB3). docs/scanning.md lets a marked copy under the same name take a volume over, and makes one
under another name a new volume; but this page chooses the name itself, and neither asks nor warns.
Trigger: both computers use the page's names. The new laptop got ~/Documents from the desktop with `rsync -a`, less one
large subdirectory. The desktop still runs and has all of its files.
Cause (inferred from the code): createDirectoryChoice in welcome.js sends the directory's name, and
VolumeRegistrar.isTransferable takes an equal name for the intent to move the volume, also from a connected host.
--control leaves .hometree out of the copy. Needs chromium, chromedriver and certutil.
"""

import contextlib
import shutil
import time

from household import wait_for_convergence, wait_until
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import list_tree, write_files
from phone_support import Phone, enable_lan_listener, require_condition


def find_violation():
    with Household() as household:
        documents, laptop_home = household.root / "desktop-user/Documents", household.root / "laptop-user"
        write_files(documents, "letter.txt", "Archive/contract.txt")
        desktop, laptop = household.add_devices("desktop", "laptop")
        desktop.add_volume(documents)
        ignore = shutil.ignore_patterns("Archive", "*.new", *[".hometree"] * IS_CONTROL)
        shutil.copytree(documents, laptop_home / "Documents", ignore=ignore)
        laptop.stop_process()
        laptop.environment["HOME"] = str(laptop_home)
        laptop.start_process()
        wait_for_convergence(desktop, laptop)
        with contextlib.closing(Phone(household.root / "browser", laptop, enable_lan_listener(laptop))) as browser:
            browser.start_browser()
            browser.call_session("POST", "url", {"url": laptop.call_api("POST", "login-codes")["url"] + "/welcome"})
            require_condition(lambda: "/b/" in browser.call_session("GET", "url"), "the sign-in")
            browser.click_element(".shared-directory label", "Documents")
            browser.click_element("button", "Finish")
            wait_until(lambda: browser.get_text(".toast, dialog, [role=alert]"), 20)
            message = browser.get_text(".toast, dialog, [role=alert]")
        time.sleep(3)
        laptop.rescan_volumes()
        write_files(documents, "new.txt")
        desktop.rescan_volumes()
        wait_for_convergence(desktop, laptop)
        paths = list_tree(laptop, "/Devices")
        if not {"desktop/Documents/Archive/contract.txt", "desktop/Documents/new.txt"} <= set(paths):
            return f"expected the desktop's Archive/contract.txt and new.txt, got {paths}; the page said {message!r}"


run_case(find_violation)
