"""A read-only phone gets the names of the files that its member has never shared.

Promise (docs/volumes.md#what-is-left-out, docs/security.md): a paired phone can read what is indexed; credentials and
the matches of an ignore file are left out. Other members never receive their names.
Trigger: a phone requests GET /v1/volumes from the device that has the volume.
Cause: that route needs no owner role, and VolumeEndpoints writes "ignored_paths", "ignored" and "ignore_rules" for
every client.
--control sends the request to another member.
"""

from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence
from phone_support import enable_lan_listener, send_lan_request

WITHHELD_NAMES = ["private divorce petition.pdf", "offshore bank passwords.csv"]


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):
        for name in (*WITHHELD_NAMES, "recipe.txt"):
            write_file(root / "documents" / name)
        (root / "documents/.hometreeignore").write_text("private*\n")
        laptop.add_volume(root / "documents")
        wait_for_convergence(laptop, nas)
        if indexed_names := set(WITHHELD_NAMES) & set(nas.list_names("/Devices/laptop/documents")):
            raise RuntimeError(f"{indexed_names} are indexed")
        member = nas if IS_CONTROL else laptop
        port = enable_lan_listener(member)
        token = member.call_api("POST", "lan/clients", {"name": "tablet", "read_only": True})["token"]
        body = send_lan_request(port, token, "GET", "/v1/volumes")[1].decode()
        if revealed_names := [name for name in WITHHELD_NAMES if name in body]:
            return f"GET /v1/volumes gave a read-only phone the names of withheld files: {revealed_names}"


run_case(find_violation)
