"""A limited phone reads a hidden file for up to two seconds after a program has deleted it and written it again.

Promise (docs/phones.md#access): a directory in an album is granted without its hidden entries. A path that is filled
again within 10 s keeps its annotations (docs/matching.md).
Trigger: a program saves the hidden diary by deleting it and, once the scanner has seen that, writing it again. The
phone requests it meanwhile, as one that has pinned the album does.
Cause: the scanner publishes the new ID without annotations, and the match by path connects it in a later commit. In
between, the file is not hidden, so it is in the phone's scope.
--control saves by renaming a temporary file over the diary.
"""

from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_until
from phone_support import enable_lan_listener, send_lan_request

NAMES = [f"diary-{index}.txt" for index in range(3)]


def find_violation():
    with start_household("nas") as (root, nas):
        for name in (*NAMES, "beach.jpg"):
            write_file(root / "family/trip" / name)
        nas.add_volume(root / "family")
        nas.create_album("/Album", "/Devices/nas/family/trip")
        for name in NAMES:
            nas.edit_entry(f"/Devices/nas/family/trip/{name}", set={"hidden": "true"})
        nas.wait_for_comparison()
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "tablet", "folders": ["/Album"]})["token"]
        if send_lan_request(port, token, "GET", "/v1/content?path=/Album/trip/beach.jpg")[0] != 200:
            raise RuntimeError("the phone cannot read the album")

        def read_during_save(name):
            """Returns whether the phone has read the new content before the file was listed as hidden again."""
            disk_path, tree_path = root / "family/trip" / name, f"/Devices/nas/family/trip/{name}"
            content, bodies = f"private text of {name}".encode(), set()
            if IS_CONTROL:
                (root / name).write_bytes(content)
                (root / name).rename(disk_path)
            else:
                disk_path.unlink()
                wait_until(lambda: nas.find_entry(tree_path) is None)
                disk_path.write_bytes(content)

            def is_saved_and_hidden():
                bodies.add(send_lan_request(port, token, "GET", f"/v1/content?path=/Album/trip/{name}")[1])
                entry = nas.find_entry(tree_path)
                return entry and entry["size"] == len(content) and entry["attributes"].get("hidden") == "true"

            if not wait_until(is_saved_and_hidden):
                raise RuntimeError(f"{name} did not keep its annotations")
            return content in bodies

        if read_names := [name for name in NAMES if read_during_save(name)]:
            return f"the phone read the hidden files {read_names} before they were hidden again"


run_case(find_violation)
