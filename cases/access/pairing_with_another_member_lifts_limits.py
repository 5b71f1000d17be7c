"""Pairing a limited phone again, with another member, gives it the whole tree and the right to edit.

Promise (docs/phones.md#access): "Pairing again keeps the limits unless you give new ones", and every member enforces a
phone's limits once it has synced them. The manual advises pairing with another member when the first one is lost.
Trigger: the tablet is paired with the NAS, with --folder and --read-only. The laptop, whose `lan status` lists those
limits, runs `lan pair tablet`.
Cause: LanAccess.pairClient looks for the name only among this device's clients, and starts a new one from
Grant.UNLIMITED. `lan revoke` and `lan status` treat the name as the same phone on every member.
--control pairs again with the NAS.
"""

import json

from disk_support import IS_CONTROL, run_case, start_household, write_file
from household import wait_for_convergence, wait_until
from phone_support import enable_lan_listener, send_lan_request


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        for path in ("kids/story.txt", "parents/salary.txt"):
            write_file(root / "family" / path)
        nas.add_volume(root / "family")
        ports = {device: enable_lan_listener(device) for device in (nas, laptop)}
        nas.run_cli("lan", "pair", "tablet", "--folder", "/Devices/nas/family/kids", "--read-only")
        wait_for_convergence(nas, laptop)
        if not wait_until(lambda: laptop.call_api("GET", "lan")["other_clients"]):
            raise RuntimeError("the laptop does not list the tablet")
        member = nas if IS_CONTROL else laptop
        pairing = member.run_cli("lan", "pair", "tablet", "--json", check=False)
        if pairing.returncode != 0:
            raise RuntimeError(f"lan pair failed: {pairing.stderr}")
        token = json.loads(pairing.stdout)["token"]
        file_id = nas.get_id("/Devices/nas/family/parents/salary.txt")
        read_status = send_lan_request(ports[member], token, "GET", f"/v1/content?id={file_id}")[0]
        edit = {"id": nas.get_id("/Devices/nas/family/kids/story.txt"), "set": {"note": "edited"}}
        edit_status = send_lan_request(ports[member], token, "POST", "/v1/edits", {"edits": [edit]})[0]
        if 200 in (read_status, edit_status):
            return (
                f"pairing the tablet again lifted its limits: a read outside its folder got {read_status}, "
                f"and an edit got {edit_status}"
            )


run_case(find_violation)
