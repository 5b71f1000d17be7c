"""In a disk directory, linked or not, a file has only its own annotations, and an edit changes only those.

Trigger: the page shows and rates a file below a linked directory. Its copy has a tag and a rating.
Cause: the page took every path outside /Devices for a virtual folder. --control uses the file's disk path.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

FILE_PATH, COPY_PATH = "/Devices/nas/docs/trip/a.txt", "/Devices/nas/docs/backup/a.txt"


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"trip/a.txt": "alpha" * 100, "backup/a.txt": "alpha" * 100})
        nas.add_volume(root / "docs")
        nas.run_cli("whereis", "--verify", FILE_PATH)
        nas.edit_entry(COPY_PATH, set={"rating": 5}, add_tags=["archived"])
        require_condition(lambda: nas.stat_path(FILE_PATH)["annotated_copies"], "the comparison")
        nas.run_cli("folder", "create", "/Album")
        nas.run_cli("folder", "link", "/Album", "/Devices/nas/docs/trip")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            phone.select_entry(FILE_PATH if IS_CONTROL else "/Album/trip/a.txt")
            tags = phone.get_texts(".mark-tag, .details .tag")
            phone.click_element(".details button", "Rate 2")
            require_condition(phone.count_pending_edits, "the queued edit")
            phone.connect_network()
            phone.wait_for_delivery()
            ratings = [nas.stat_path(path)["attributes"].get("rating") for path in (FILE_PATH, COPY_PATH)]
            if tags or ratings != ["2", "5"]:
                return f"the page showed the tags {tags}, expected none; the ratings are {ratings}, expected 2 and 5"


run_phone_case(find_violation)
