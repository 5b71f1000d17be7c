"""`put` and every other hashing run at the speed of the disks (docs/performance.md#uploads-and-backups).

Trigger: on an Intel processor with SHA instructions, SHA-256 falls to 6 MB/s if the JVM uses AVX-512. Other processors
do not show the rate, so this reads the JVM's setting.
"""

import os
import platform
import re
import subprocess

from household import run_case


def find_violation():
    for command in ("serve", "put", "backup") * (platform.machine() == "x86_64"):
        result = subprocess.run(
            ["./hometree", command, "--help"],
            env={**os.environ, "HOMETREE_JAVA_OPTS": "-XX:+PrintFlagsFinal"},
            capture_output=True,
            text=True,
            check=True,
        )
        setting = re.search(r"UseAVX += (\d)", result.stdout + result.stderr)
        if int(setting[1]) > 2:
            return f"expected UseAVX of at most 2 for {command}; got {setting[1]}"
    return None


run_case(find_violation)
