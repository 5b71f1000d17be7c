"""A read waits for the release of a write lease on its file.

Another process holds the lease, as Samba with kernel oplocks and knfsd with a write delegation do, and releases it
20 ms after the kernel's signal. `--control` takes no lease.
"""

import subprocess
import sys

from household import run_case, start_household, wait_for_convergence


CONTENT = b"budget" * 1000
LEASE_HOLDER_SOURCE = """
import fcntl, os, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
descriptor = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[2] == "lease":
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print("ready", flush=True)
signal.sigwait([signal.SIGIO])
time.sleep(0.02)
fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
signal.pause()
"""


def find_violation():
    with start_household("nas", "laptop") as (root, nas, laptop):
        (root / "files").mkdir()
        disk_path = root / "files/budget.ods"
        disk_path.write_bytes(CONTENT)
        nas.add_volume(root / "files")
        wait_for_convergence(nas, laptop)
        mode = "open" if "--control" in sys.argv else "lease"
        with subprocess.Popen(
            [sys.executable, "-c", LEASE_HOLDER_SOURCE, disk_path, mode], stdout=subprocess.PIPE
        ) as lease_holder:
            try:
                if lease_holder.stdout.readline() != b"ready\n":
                    raise RuntimeError(f"F_SETLEASE failed on {disk_path}")
                status, content = laptop.send_request("GET", "content", path="/Devices/nas/files/budget.ods")
            finally:
                lease_holder.kill()
        if (status, content) != (200, CONTENT):
            return f"expected 200 from the connected owner, got {status}: {content[:400].decode()}"


run_case(find_violation)
