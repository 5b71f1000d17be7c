"""An offline edit is applied.

Trigger: offline, create the album Trip/rome, add a directory called rome to Trip, and add a file to that album.
Cause: the album's path resolved to the directory, whose ID the last link then named. --control adds another directory.
Found by: the review of the fixes for phones.
"""

from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"rome/a.txt": "a", "oslo/b.txt": "bb", "c.txt": "ccc", "d.txt": "dddd"})
        nas.add_volume(root / "docs")
        with start_phone(root, nas) as phone:

            def add_to_folder(path):
                phone.click_element(".details button", "Add to folder")
                phone.type_keys("#folder-path", path + ENTER_KEY)
                require_condition(lambda: not phone.get_texts("dialog"), "the end of the dialog")

            phone.disconnect_network()
            phone.select_entry("/Devices/nas/docs/c.txt")
            add_to_folder("Trip/rome")
            directory_name = "oslo" if IS_CONTROL else "rome"
            phone.open_view("files", path=f"/Devices/nas/docs/{directory_name}")
            phone.wait_for_text(".details-content:not([inert]) h2", directory_name)
            add_to_folder("Trip")
            phone.select_entry("/Devices/nas/docs/d.txt")
            add_to_folder("Trip/rome")
            phone.connect_network()
            phone.wait_for_delivery()
            if (links := nas.stat_path("/Devices/nas/docs/d.txt")["links"]) != ["/Trip/rome"]:
                return f"d.txt has the links {links}, expected /Trip/rome"


run_phone_case(find_violation)
