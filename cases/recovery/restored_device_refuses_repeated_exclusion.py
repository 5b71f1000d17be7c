"""A restored device refuses the exclusions that its warning asks for, and advises the step that shares the files.

Promise: "Without a peer, repeat any later `lan pair`, `volume edit` and `volume exclude` ..., then run `hometree sync
accept-stale`" (docs/operations.md); `status` says the same.
Trigger: a read-only volume is restricted after a backup of the state directory, which is restored while the only peer
is off.
Cause: SessionGate refuses both commands with replica_behind. That error names only `sync accept-stale`, which lets
the volume be scanned with its former options. `--allow-stale` works, but no message names it.
--control does not restore the state directory.
"""

from backups_support import write_files
from disk_support import mount_file_system
from household import wait_for_convergence, wait_until
from network_support import enter_private_mount_namespace
from operator_support import IS_CONTROL, Household, run_case
from operator_tools_support import list_tree

DOCS = "/Devices/nas/docs"
RESTRICTIONS = ("volume", "exclude", f"{DOCS}/private"), ("volume", "edit", "docs", "--no-include-credentials")


def find_violation() -> str | None:
    enter_private_mount_namespace()
    with Household() as household:
        source, docs, backup_directory = (household.root / name for name in ("source", "docs", "backup"))
        write_files(source, {"letter.txt": "letter", "private/diary.txt": "diary", ".ssh/id_rsa": "key"})
        household.enter_context(mount_file_system(docs, "-o", "bind,ro", source))
        nas, laptop = household.add_devices("nas", "laptop")
        nas.run_cli("volume", "add", docs, "--name", "docs", "--include-credentials")
        wait_for_convergence(nas, laptop)
        laptop.kill_process()
        nas.back_up_state(backup_directory)
        nas.rescan_volumes()
        for arguments in RESTRICTIONS:
            nas.run_cli(*arguments)
        nas.stop_process()
        if not IS_CONTROL:
            nas.restore_state(backup_directory)
        nas.start_process()
        nas.wait_until_ready()

        errors = [nas.run_cli(*arguments, check=False).stderr.strip() for arguments in RESTRICTIONS]
        nas.run_cli("sync", "accept-stale")
        wait_until(lambda: nas.send_request("POST", "volumes/rescan")[0] == 200)
        paths = list_tree(nas, DOCS)
        if "letter.txt" not in paths:
            raise RuntimeError(f"{DOCS} lists {paths}")
        return None if paths == ["letter.txt"] else f"the documented steps share {paths}, after the errors {errors}"


run_case(find_violation)
