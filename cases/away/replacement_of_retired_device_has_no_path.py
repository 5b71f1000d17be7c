"""docs/operations.md: a reinstalled device "can join under its old name. The earlier member is renamed `NAME-old`".

Trigger: a laptop is stolen or broken and is retired first, as docs/guides/stolen-device.md says. Its replacement joins
under the same name. No device then has /Devices/laptop: both are listed as laptop~SUFFIX, with nothing to tell them
apart. `ls` and `backup add` of that path fail, rule folders with `under:` are empty, and no command renames a device.
`volume remove laptop/pictures`, which would end the clash, offers two IDs without saying which one is retired.

Cause (confirmed by the control): InvitationService.renameMembersWithSameName renames only active members, although the
tree lists a retired device while it has a volume. --control retires the laptop after the join.
"""
# Expected failure: expected the replacement's 2 photos

import shutil

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import SOURCE, start_laptop_and_nas, write_photos


def find_violation(fixture):
    laptop, nas = start_laptop_and_nas(fixture)
    laptop.kill_process()
    shutil.rmtree(laptop.home)
    wait_until(lambda: not nas.list_connected_peers())
    if not IS_CONTROL:
        nas.run_cli("device", "retire", "laptop")
    laptop.run_cli("join", nas.call_api("POST", "invitations")["code"], "--name", "laptop")
    laptop.start_process()
    wait_for_convergence(laptop, nas)
    if IS_CONTROL:
        nas.run_cli("device", "retire", "laptop-old")
    write_photos(fixture.root / "new/pictures", 2)
    laptop.add_volume(fixture.root / "new/pictures")
    wait_for_convergence(laptop, nas)
    result = nas.run_cli("ls", SOURCE, check=False)
    if len(result.stdout.splitlines()) != 2:
        return (
            f"ls {SOURCE}: expected the replacement's 2 photos, got status {result.returncode};"
            f" /Devices lists {nas.list_names('/Devices')}"
        )


run_case(find_violation)
