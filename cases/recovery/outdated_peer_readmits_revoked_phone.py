#!/usr/bin/env python3
"""A restored device that knows that it has lost changes serves a revoked phone again once an outdated peer connects.

Promise (PHO9, REP4, docs/phones.md#access): a revocation holds, and a restored device "refuses all phones until a peer
has returned them, with changed limits". Here the revocation had synced, and the device has evidence of the loss.

Trigger: the NAS revokes a phone, which the desktop confirms. The NAS is restored from an earlier backup, and detects
the loss from its volume. The desktop is off, and a laptop that was away since before the revocation connects. With
--control the laptop has the revocation.

Cause (read in the code, not confirmed by a change): RollbackStatus.isRestricted is false after markKnown, which any
ready peer causes, although the replica still lacks the change that the volume's marker names.
"""
# Expected failure: expected a refusal of the revoked phone

import contextlib

from disk_support import run_case, start_household
from history_support import restore_beside_outdated_peer
from household import wait_until
from phone_support import enable_lan_listener, send_lan_request


def find_violation():
    with start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop):
        (root / "docs").mkdir()
        (root / "docs/secret.txt").write_text("secret")
        nas.add_volume(root / "docs")
        port = enable_lan_listener(nas)
        lost_token, kept_token = (nas.call_api("POST", "lan/clients", {"name": name})["token"]
                                  for name in ("lost", "kept"))

        def revoke_phone():
            nas.call_api("DELETE", "lan/clients", name="lost")
            (root / "docs/new.txt").write_text("new")
            nas.rescan_volumes()

        def can_read(token):
            with contextlib.suppress(OSError):
                target = "/v1/content?path=/Devices/nas/docs/secret.txt"
                return send_lan_request(port, token, "GET", target) == (200, b"secret")

        restore_beside_outdated_peer(root, nas, desktop, laptop, revoke_phone)
        if wait_until(lambda: can_read(lost_token), 15):
            return "expected a refusal of the revoked phone; got status 200 and the bytes of secret.txt"
        desktop.start_process()
        if not wait_until(lambda: can_read(kept_token)):
            return "expected the other phone to read secret.txt once all members are connected; got a refusal"
        return None


run_case(find_violation)
