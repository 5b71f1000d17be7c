"""A limited client's `POST /v1/edits` changes the value that its rule folder shows.

Trigger: three compared copies are rated 5, and the folder's rule matches two. The client rates the listed one 2.
Cause: only deliveries were repeated on the copies that a rule omits.
--control leaves the second copy unrated.
Found by: the review of the limited phone's edits.
"""

from core_support import list_names
from household import start_household
from phone_support import IS_CONTROL, enable_lan_listener, run_phone_case, send_lan_request, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        names = ["beach-1.txt", "beach-2.txt", "private.txt"]
        write_files(root / "media", dict.fromkeys(names, "beach" * 100))
        nas.add_volume(root / "media")
        for name in names[::2] if IS_CONTROL else names:
            nas.edit_entry(f"/Devices/nas/media/{name}", set={"rating": 5})
        nas.run_cli("duplicates", "--verify")
        nas.run_cli("folder", "create", "/Best", "--rule", "rating:5 name:beach*")
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "phone", "folders": ["/Best"]})["token"]
        (listed_name,) = list_names(nas, "/Best")
        edit = {"id": nas.stat_path(f"/Best/{listed_name}")["id"], "set": {"rating": 2}}
        status, body = send_lan_request(port, token, "POST", "/v1/edits", {"edits": [edit]})
        if status != 200:
            return f"the edit fails with {status}: {body}"
        if list_names(nas, "/Best"):
            return f"after rating {listed_name} 2, /Best lists {list_names(nas, '/Best')}"
        if str(nas.stat_path("/Devices/nas/media/private.txt")["attributes"]["rating"]) != "5":
            return "the edit changed a copy that the rule does not match"


run_phone_case(find_violation)
