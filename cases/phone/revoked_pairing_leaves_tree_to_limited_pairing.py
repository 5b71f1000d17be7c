"""A revoked page deletes its tree and files, and a limited one has only its folders (docs/phones.md; PHO9, PHO7).

Trigger: a tablet is paired with `--folder`. A parent pairs the same browser under a second name without limits, pins a
private directory, and revokes that name while its page is open and connected. Nothing is deleted. Without a network,
the limited page then lists the whole tree and opens the private file. --control revokes the limited name too.
Cause (inferred): all pairings of one origin share one database, and a manifest does not say whose it is.
`deleteDataIfRevoked` in web/offline/revocation.js deletes nothing while any pairing of the origin is valid.
"""
# Expected failure: on, the limited page reads {'salary.txt': 'secret'} in /Devices/nas/disk/private; expected nothing

import time

from household import start_household
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, run_phone_case, start_phone, write_files

PRIVATE = "/Devices/nas/disk/private"
READ_SCRIPT = PAGE_SCRIPT + """
const { getJson, sendRequest } = modules["core/api.js"];
const entries = await getJson("list", { path: arguments[0] }).then((page) => page.entries, () => []);
const readText = (id) => sendRequest("GET", "content", { query: { id } }).then((r) => r.text(), () => null);
return Object.fromEntries(await Promise.all(entries.map(async ({ id, name }) => [name, await readText(id)])));
"""


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {"cartoons/one.txt": "public", "private/salary.txt": "secret"})
        nas.add_volume(root / "disk")
        with start_phone(root, nas, name="tablet", folders=["/Devices/nas/disk/cartoons"]) as phone:
            limited_url = phone.page_url
            phone.pair_with_device("parent")
            phone.pin_directory(PRIVATE)
            phone.wait_for_text("#readiness", "Ready for your trip")
            for name in ["parent", "tablet"] if IS_CONTROL else ["parent"]:
                nas.run_cli("lan", "revoke", name)
            phone.wait_for_text("#banner", "You are signed out")
            time.sleep(8)  # The page polls every 1.5 s.
            phone.proxy.set_connected(False)
            for label, phone.page_url in ("limited", limited_url), ("revoked", phone.page_url):
                phone.restart_browser()
                if files := phone.run_script(READ_SCRIPT, PRIVATE):
                    return f"after the revocation, the {label} page reads {files} in {PRIVATE}; expected nothing"
            return None


run_phone_case(find_violation)
