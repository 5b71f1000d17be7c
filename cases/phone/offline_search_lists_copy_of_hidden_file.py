"""TRE8: a search omits hidden files and their copies.

Trigger: a hidden file has a compared copy, and the phone searches offline. --control stays connected.
Cause: the offline search tested only an entry and the directories above it.
Found by: the independent test of clients and connectors.
"""

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

HIDDEN_PATH, COPY_PATH = "/Devices/nas/docs/letter 1.txt", "/Devices/nas/docs/backup/letter 1.txt"


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"letter 1.txt": "a" * 500, "backup/letter 1.txt": "a" * 500, "letter 2.txt": "b"})
        nas.add_volume(root / "docs")
        nas.run_cli("whereis", "--verify", HIDDEN_PATH)
        nas.edit_entry(HIDDEN_PATH, set={"hidden": "true"})
        require_condition(lambda: nas.stat_path(COPY_PATH)["annotated_copies"], "the comparison")
        with start_phone(root, nas) as phone:
            if not IS_CONTROL:
                phone.disconnect_network()
            phone.open_view("files", rule="letter")
            phone.wait_for_text(".entry-name", "letter 2.txt")
            if (names := phone.get_texts(".entry-name")) != ["letter 2.txt"]:
                return f"the search lists {names}, expected only 'letter 2.txt'"


run_phone_case(find_violation)
