"""`get` of a directory reports a file that was deleted after its listing, and copies the rest.

`--control` deletes nothing.
"""

import signal
import subprocess

from client_support import IS_CONTROL, require, start_cli
from household import run_case, start_household, wait_for_convergence, wait_until

FILE_COUNT = 600


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        volume = root / "work"
        volume.mkdir()
        names = [f"{index:04}.txt" for index in range(FILE_COUNT)]
        for name in names:
            (volume / name).write_text(name)
        nas.add_volume(volume)
        wait_for_convergence(nas, laptop)
        output_directory = root / "output"
        deleted_name = names.pop(FILE_COUNT // 2)
        process = start_cli(
            laptop,
            "get",
            "/Devices/nas/work",
            output_directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        require(wait_until(output_directory.exists), "get did not create output_directory")
        process.send_signal(signal.SIGSTOP)  # Makes the interleaving deterministic.
        try:
            require(not (output_directory / deleted_name).exists(), f"get copied {deleted_name} before SIGSTOP")
            if not IS_CONTROL:
                (volume / deleted_name).unlink()
            nas.rescan_volumes()
            wait_for_convergence(nas, laptop)
        finally:
            process.send_signal(signal.SIGCONT)
        output = process.communicate()[0].strip()
        missing_count = sum(not (output_directory / name).exists() for name in names)
        if missing_count:
            return (
                f"get exited {process.returncode} without copying "
                f"{missing_count} of {len(names)} available files: {output!r}"
            )


run_case(find_violation)
