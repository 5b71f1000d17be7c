"""A revoked phone stays revoked.

Trigger: its device is restored from a backup that precedes the revocation, and no other device is running.
Cause: the backup holds no evidence of the revocation or of the restore, and a device must answer without a peer.
--control omits the restore.
Found by: the author of the replicated revocations.
"""

# Expected failure: the revoked token gets 200
import shutil

from disk_support import IS_CONTROL, run_case, start_household
from household import wait_for_convergence
from phone_support import enable_lan_listener, require_condition, send_lan_request


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):
        port = enable_lan_listener(nas)
        token = nas.call_api("POST", "lan/clients", {"name": "lost phone"})["token"]
        nas.stop_process()
        shutil.copytree(nas.home, root / "backup")
        nas.start_process()
        nas.run_cli("lan", "revoke", "lost phone")
        wait_for_convergence(nas, laptop)
        laptop.stop_process()
        nas.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(nas.home)
            shutil.copytree(root / "backup", nas.home)
        nas.start_process()
        wait_for_convergence(nas)
        require_condition(lambda: nas.call_api("GET", "lan")["urls"], "the LAN listener")
        status, _ = send_lan_request(port, token, "GET", "/v1/list")
        if status not in (401, 503):
            return f"the revoked token gets {status}"


run_case(find_violation)
