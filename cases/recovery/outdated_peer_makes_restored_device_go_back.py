#!/usr/bin/env python3
"""A restored device that knows that it has lost changes lists its older tree as soon as any outdated peer connects.

Promise (B5, P3, REP4): a device never shows an older state than it has shown. A rolled-back device answers
`replica_behind` "until it has caught up or all active members were connected". X7 exempts only an undetected restore.

Trigger: the NAS is restored from a backup, and detects the loss from its volume. The desktop, which has the lost
changes, is off. A laptop that was away since before those changes connects. With --control the laptop has them.

Cause (read in the code, not confirmed by a change): RollbackStatus.isRestricted is false after markKnown, which any
ready peer causes, although the replica still lacks the change that the volume's marker names.
"""
# Expected failure: expected new.txt, which the NAS had listed, or replica_behind

import json

from disk_support import run_case, start_household
from history_support import restore_beside_outdated_peer
from household import wait_until


def find_violation():
    with start_household("nas", "desktop", "laptop") as (root, nas, desktop, laptop):
        nas.add_volume(root / "docs")

        def add_file():
            (root / "docs/new.txt").write_text("new")
            nas.rescan_volumes()
            nas.stat_path("/Devices/nas/docs/new.txt")

        def get_listing():
            status, content = nas.send_request("GET", "list", path="/Devices/nas/docs")
            return status == 200 and {"names": [entry["name"] for entry in json.loads(content)["entries"]]}

        restore_beside_outdated_peer(root, nas, desktop, laptop, add_file)
        if not (listing := wait_until(get_listing, 15)):
            desktop.start_process()
            listing = wait_until(get_listing)
        if listing != {"names": ["new.txt"]}:
            return (f"expected new.txt, which the NAS had listed, or replica_behind; got {listing} while its volume is "
                    f"{nas.call_api('GET', 'status')['volumes'][0]['state']}")
        return None


run_case(find_violation)
