"""A read "never returns stale or wrong bytes" (brief); versions are never spliced (CON2).

Trigger: a download of 100 KB with curl runs out of space, the file is saved, and `curl -C -` is run until it succeeds.
Cause (inferred from docs/api.md): the response fitted into the socket buffers, so AbortedTransfers counts it as
finished, and refuses only the first range after a finished response of another version.
--control leaves the file unchanged.
"""
# Expected failure: expected one version or an error

import subprocess

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household

FILE_BYTES = 100_000
ATTEMPT_COUNT = 3


def find_violation():
    with start_household("nas") as (root, nas):
        disk_path, output_path = root / "media/budget.ods", root / "download"
        disk_path.parent.mkdir()
        disk_path.write_bytes(b"a" * FILE_BYTES)
        nas.add_volume(disk_path.parent)
        url = nas.api["url"].rstrip("/") + "/v1/content?path=/Devices/nas/media/budget.ods"
        command = ["curl", "-sf", "--noproxy", "*", "-H", f"Authorization: Bearer {nas.api['token']}", url]
        command += ["-C", "-", "-o", output_path]
        subprocess.run(["prlimit", f"--fsize={FILE_BYTES // 2}", "--core=0", *command])
        require(0 < output_path.stat().st_size < FILE_BYTES, "the download was not interrupted")
        if not IS_CONTROL:
            disk_path.write_bytes(b"b" * FILE_BYTES)
            nas.rescan_volumes()
        is_complete = any(subprocess.run(command).returncode == 0 for _ in range(ATTEMPT_COUNT))
        content = output_path.read_bytes()
        if is_complete and content != disk_path.read_bytes():
            return (
                f"expected one version or an error; curl exited with 0 and wrote {content.count(b'a')} bytes of the"
                f" old version and {content.count(b'b')} of the new one"
            )
        if IS_CONTROL and not is_complete:
            return "expected the download of an unchanged file to resume; it was refused"


run_case(find_violation)
