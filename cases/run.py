#!/usr/bin/env python3
"""Runs the cases, and exits with status 0 only if each has its expected result. See README.md in this directory."""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CASES_DIRECTORY = Path(__file__).resolve().parent
SUPPORT_DIRECTORY = CASES_DIRECTORY / "support"
TIMEOUT_S = 900
CLEANUP_TIMEOUT_S = 30


def list_cases(paths: list[Path]) -> list[Path]:
    files = [file.resolve() for path in paths for file in (sorted(path.rglob("*.py")) if path.is_dir() else [path])]
    cases = [file for file in files if file.parent not in (CASES_DIRECTORY, SUPPORT_DIRECTORY)]
    # The cases of limits take longest, so they start first.
    return sorted(cases, key=lambda case: case.parent.name != "limits")


def read_directive(case: Path, name: str) -> str | None:
    match = re.search(rf"^# {name}: (.+)$", case.read_text(), re.MULTILINE)
    return match and match[1]


def execute_case(case: Path, arguments: list[str]) -> tuple[int | None, str]:
    """Returns the exit status, which is None after a timeout, and the output."""
    environment = os.environ | {"PYTHONPATH": str(SUPPORT_DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}
    with tempfile.TemporaryFile("w+", errors="replace") as output_file:
        process = subprocess.Popen(
            [sys.executable, case, *arguments],
            cwd=CASES_DIRECTORY.parent,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=output_file,
            start_new_session=True,
        )
        try:
            status = process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            status = None
            # SIGINT lets the case unmount and delete its directories.
            process.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(CLEANUP_TIMEOUT_S)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        output_file.seek(0)
        return status, output_file.read().strip()


def check_case(case: Path, is_control: bool) -> bool:
    start_s = time.monotonic()
    expected_failure = None if is_control else read_directive(case, "Expected failure")
    attempt_count = int(read_directive(case, "Attempts") or 1) if expected_failure else 1
    for _ in range(attempt_count):
        status, output = execute_case(case, ["--control"] if is_control else [])
        if status != 0:
            break
    if not expected_failure:
        has_passed, verdict = status == 0, "passed"
    else:
        has_passed = status == 1 and "Traceback" not in output and expected_failure in output.rpartition("\n")[2]
        verdict = "failed as expected"
    report = f"{case.parent.name}/{case.name} ({time.monotonic() - start_s:.0f} s)"
    if not has_passed:
        expected = f"status 1 with {expected_failure!r}" if expected_failure else "status 0"
        verdict, report = "FAILED", f"{report}: expected {expected}, got status {status}:\n{output[-4000:]}"
    print(f"{verdict}: {report}\n", end="", flush=True)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, default=[CASES_DIRECTORY], help="case files or directories")
    parser.add_argument("--control", action="store_true", help="omit each case's trigger; then all must pass")
    parser.add_argument("--jobs", type=int, default=min(12, max(1, len(os.sched_getaffinity(0)) * 3 // 4)))
    parser.add_argument("--idle", choices=["only", "skip"], help="select by the directive 'Needs idle cores'")
    options = parser.parse_args()
    cases = [
        case
        for case in list_cases(options.paths)
        if options.idle is None or bool(read_directive(case, "Needs idle cores")) == (options.idle == "only")
    ]
    subprocess.run([CASES_DIRECTORY.parent / "hometree", "--version"], check=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda case: check_case(case, options.control), cases))
    print(f"cases: {results.count(True)} passed, {results.count(False)} failed")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
