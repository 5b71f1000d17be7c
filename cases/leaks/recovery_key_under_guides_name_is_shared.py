"""A recovery key with the file name of the guide is shared with every device once its stick becomes a volume.

Promise: "private keys, exported passwords and recovery codes under their default names" are left out
(docs/volumes.md), and a recovery key overrules a thief (docs/guides/stolen-device.md).
Trigger: `recovery-key create /media/stick/recovery-key`, as the guide says, and later `volume add --portable` of that
stick. The same happens if the stick is already a portable volume that only other devices host.
Cause: DefaultPatterns has only `hometree-recovery-key*`, the name of the page's download, and
RecoveryKeyCommand.requireUnshared knows only the volumes that this device has attached at that time.
--control gives the file the name of the page's download.
"""

from backups_support import write_files
from guide_support import wait_for_content
from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case

KEY_NAME = "hometree-recovery-key.txt" if IS_CONTROL else "recovery-key"


def find_violation(fixture: Fixture) -> str | None:
    desktop = fixture.start_device("desktop")
    laptop = fixture.start_device("laptop", desktop)
    stick = fixture.root / "stick"
    write_files(stick, {"map.txt": "map"})
    desktop.run_cli("recovery-key", "create", stick / KEY_NAME)
    desktop.run_cli("volume", "add", stick, "--name", "stick", "--portable")
    wait_for_convergence(desktop, laptop)
    names = laptop.list_names("/Devices/stick")
    if "map.txt" not in names:
        raise RuntimeError(f"the stick lists {names}")
    if KEY_NAME not in names:
        return None
    wait_for_content(laptop, f"/Devices/stick/{KEY_NAME}", (stick / KEY_NAME).read_bytes())
    return f"laptop reads the recovery key from /Devices/stick/{KEY_NAME}"


run_case(find_violation)
