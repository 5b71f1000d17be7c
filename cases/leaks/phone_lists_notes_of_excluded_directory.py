"""Only the volume's host lists the annotations of an excluded directory (docs/volumes.md, "Stop sharing"; VOL9).

Trigger: a laptop stops sharing a directory with an annotated file. A family member's phone is paired with that laptop
afterwards, so it has never had the name or the note. Its page "Missing" shows both. --control pairs it with the NAS.
Cause (inferred): `GET /v1/missing` has the role `GUEST`, and `MissingEntries` decides by the answering device alone,
not by the client. Any phone reaches the host in this way while its own device is off and the host has phone access.
"""
# Expected failure: ne's page shows ['diagnosis.txt', 'tell nobody'] of the excluded directory; expected only gone.txt

from household import start_household, wait_for_convergence
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

VOLUME = "/Devices/laptop/documents"


def find_violation() -> str | None:
    with start_household("nas", "laptop") as (root, nas, laptop):
        write_files(root / "documents", {"Private/diagnosis.txt": "private", "gone.txt": "deleted file"})
        laptop.add_volume(root / "documents")
        laptop.edit_entry(f"{VOLUME}/Private/diagnosis.txt", set={"note": "tell nobody"})
        laptop.edit_entry(f"{VOLUME}/gone.txt", set={"note": "public note"})
        laptop.run_cli("volume", "exclude", f"{VOLUME}/Private")
        (root / "documents/gone.txt").unlink()
        laptop.rescan_volumes()
        require_condition(lambda: laptop.call_api("GET", "missing")["total_count"] == 2, "the host's own list")
        wait_for_convergence(nas, laptop)
        with start_phone(root, nas if IS_CONTROL else laptop) as phone:
            phone.open_view("missing")
            phone.wait_for_text("main", "gone.txt")
            text = phone.get_text("main")
            if shown := [secret for secret in ("diagnosis.txt", "tell nobody") if secret in text]:
                return f"the phone's page shows {shown} of the excluded directory; expected only gone.txt"
            return None


run_phone_case(find_violation)
