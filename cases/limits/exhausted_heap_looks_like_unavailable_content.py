"""Exit status 3 means "content unavailable" (docs/cli.md), so a script may skip the file and go on.

Trigger: `ls` runs out of a heap of 4 MB, which cannot hold two pages of a listing.

Cause: -XX:+ExitOnOutOfMemoryError ended the JVM with status 3.
"""

from household import run_case, start_household
from limits_support import write_file


def find_violation():
    with start_household("nas") as (root, nas):
        (root / "media").mkdir()
        for index in range(4000):
            write_file(root / f"media/{index:0250}")
        nas.add_volume(root / "media")
        nas.environment["HOMETREE_JAVA_OPTS"] = "-Xmx4m"
        result = nas.run_cli("ls", "/Devices/nas/media", check=False)
        if result.returncode == 1 and "OutOfMemoryError" in result.stderr and result.stderr.count("\n") == 1:
            return None
        return f"expected exit status 1 and one line about memory, got {result.returncode}: {result.stderr[:300]}"


run_case(find_violation)
