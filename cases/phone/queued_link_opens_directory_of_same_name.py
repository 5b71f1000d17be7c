"""PHO5: offline, a directory that was added to an album lists its own files.

Trigger: offline, add two directories called DCIM to one album, and open each. --control gives them different names.
Cause: the page opened a queued link by its name in the album, which resolved to the first of that name.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        directories = ["a/DCIM", "b/DCIM2" if IS_CONTROL else "b/DCIM"]
        write_files(root / "docs", {f"{directories[0]}/a.txt": "a", f"{directories[1]}/b.txt": "bb"})
        nas.add_volume(root / "docs")
        with start_phone(root, nas) as phone:

            def open_directory(path):
                phone.open_view("pins")
                phone.wait_for_text("main", "On this phone")
                phone.open_view("files", path=path)

            phone.disconnect_network()
            for directory in directories:
                open_directory(f"/Devices/nas/docs/{directory}")
                phone.click_element(".details button", "Add to folder")
                phone.type_keys("#folder-path", "Album" + ENTER_KEY)
                require_condition(lambda: not phone.get_texts("dialog"), "the end of the dialog")
            names = []
            for index in range(len(directories)):
                open_directory("/Album")
                require_condition(lambda: len(phone.get_texts(".entry-name")) == 2, "both links")
                phone.run_script("document.querySelectorAll('.entry-name')[arguments[0]].click()", index)
                phone.wait_for_text(".entry-name", ".txt")
                names += phone.get_texts(".entry-name")
            if sorted(names) != ["a.txt", "b.txt"]:
                return f"the two directories list {names}, expected a.txt and b.txt"


run_phone_case(find_violation)
