"""A phone that is paired with --folder reads content that was written after its file had left the phone's folders.

Promise (docs/phones.md#access): the phone sees only what is listed below its folders, in downloads and WebDAV too.
Trigger: the laptop, which serves the phone, is receiving a backlog from the NAS over a slow link. On the NAS, one form
is moved out of the granted directory and another is removed from the granted album. Both are filled in afterwards.
Cause: the owner serves its newest version, ahead of the records. Exchange.createReadAuthorizer waits for that version's
record only if the file shares its annotations; otherwise it checks the grant against the state before the move.
--control omits the backlog.
"""

from core_support import create_volume, link_files, start_proxied_household, write_random_notes
from disk_support import IS_CONTROL, run_case
from household import wait_for_convergence, wait_until
from phone_support import enable_lan_listener, send_lan_request

PRIVATE_CONTENT = b"salary: 54,000"


def find_violation():
    with start_proxied_household("nas", "laptop") as (root, nas, laptop):
        documents = root / "documents"
        for path in (documents / "kids/moved.txt", documents / "private/unlinked.txt"):
            path.parent.mkdir(parents=True)
            path.write_text(f"blank form {path.name}")
        nas.add_volume(documents)
        archive_ids = create_volume(nas, root / "archive", [f"scan-{index}.pdf" for index in range(400)])
        unlinked_id = nas.stat_path("/Devices/nas/documents/private/unlinked.txt")["id"]
        nas.call_api("PUT", "folders", {"rule": ""}, path="/Album")
        link_files(nas, "/Album", unlinked_id)
        wait_for_convergence(nas, laptop)
        port = enable_lan_listener(laptop)
        grant = {"name": "tablet", "folders": ["/Devices/nas/documents/kids", "/Album"]}
        token = laptop.call_api("POST", "lan/clients", grant)["token"]
        targets = ["/v1/content?path=/Devices/nas/documents/kids/moved.txt", "/dav/Album/unlinked.txt"]
        if not wait_until(lambda: all(send_lan_request(port, token, "GET", target)[0] == 200 for target in targets)):
            raise RuntimeError("the phone cannot read the blank forms")
        nas.proxy.bytes_per_second = laptop.proxy.bytes_per_second = 50_000
        if not IS_CONTROL:
            write_random_notes(nas, list(archive_ids.values()), 16_000)
        (documents / "kids/moved.txt").rename(documents / "private/moved.txt")
        nas.call_api("POST", "folders/unlink", {"folder": "/Album", "ids": [unlinked_id]})
        nas.rescan_volumes()
        for name in ("moved.txt", "unlinked.txt"):
            (documents / "private" / name).write_bytes(PRIVATE_CONTENT)
        nas.rescan_volumes()
        if IS_CONTROL:
            wait_for_convergence(nas, laptop)
        leaked = [target for target in targets if PRIVATE_CONTENT in send_lan_request(port, token, "GET", target)[1]]
        if leaked:
            return f"the phone read content that was never in its folders from {leaked}"


run_case(find_violation)
