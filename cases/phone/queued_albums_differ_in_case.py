"""TRE2: paths ignore case, also on a phone that is offline.

Trigger: offline, add files to the new album Italy, to italy, and to the stored Straße as STRASSE.
Cause: the page compared queued paths exactly, and stored ones in lower case. --control repeats the spellings.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import ENTER_KEY, IS_CONTROL, require_condition, run_phone_case, start_phone, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        contents_by_name = {"a.txt": "a", "b.txt": "bb", "c.txt": "ccc"}
        write_files(root / "docs", contents_by_name)
        nas.add_volume(root / "docs")
        nas.call_api("PUT", "folders", {}, path="/Straße")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            albums = ["Italy", "Italy", "Straße"] if IS_CONTROL else ["Italy", "italy", "STRASSE"]
            for name, album in zip(contents_by_name, albums, strict=True):
                phone.select_entry(f"/Devices/nas/docs/{name}")
                phone.click_element(".details button", "Add to folder")
                phone.type_keys("#folder-path", album + ENTER_KEY)
                require_condition(lambda: not phone.get_texts("dialog"), "the end of the dialog")
            phone.open_view("files", path="/")
            phone.wait_for_text(".entry-name", "Devices")
            if (names := sorted(phone.get_texts(".entry-name"))) != ["Devices", "Italy", "Straße"]:
                return f"the root lists {names}, expected Devices, Italy and Straße"


run_phone_case(find_violation)
