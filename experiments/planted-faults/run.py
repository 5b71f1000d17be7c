#!/usr/bin/env python3
"""Shows that the checks can fail: plants one fault at a time in a temporary clone and runs a check.

Exits with status 1 if a check misses its fault.
"""
import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from faults import FAULTS, LOW_CAPS, SIMULATE_DISKS, SIMULATE_FILES, Fault

ROOT = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORIES = "*/src/main/java/hometree"


def plant_fault(source: str, fault: Fault) -> str:
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", fault.original)))
    planted, match_count = re.subn(pattern, lambda _: fault.replacement, source)
    if match_count != 1:
        sys.exit(f"{fault.path}: expected 1 match of {fault.original!r}, found {match_count}")
    return planted


def find_source(root: Path, fault: Fault) -> Path:
    paths = list(root.glob(f"{SOURCE_DIRECTORIES}/{fault.path}"))
    if len(paths) != 1:
        sys.exit(f"{fault.path}: expected 1 source file, found {len(paths)}")
    return paths[0]


def check_fault(clone: Path, name: str) -> bool:
    fault = FAULTS[name]
    path = find_source(clone, fault)
    source = path.read_text()
    path.write_text(plant_fault(source, fault))
    is_unit_test = fault.command[0] == "mvn"
    if not is_unit_test or "verify" in fault.command:
        subprocess.run(["./hometree", "--help"], cwd=clone, check=True, capture_output=True)
    # A failed check keeps its files; here they are removed with the clone.
    environment = os.environ | {"HOMETREE_JAVA_OPTS": f"-Djava.io.tmpdir={clone}/target"}
    result = subprocess.run(fault.command, cwd=clone, env=environment, capture_output=True, text=True, check=False)
    path.write_text(source)
    lines = result.stdout.splitlines()
    if is_unit_test:
        # A compilation error also fails the command, but names no test.
        evidence = [line[:160] for line in lines if re.search(r" -- Time elapsed.*<<<", line)][:3]
        is_caught = bool(evidence)
    else:
        evidence = [line[:160] for line in lines if re.search("Violation|violation", line)][:1] + lines[-1:]
        # `check fleet` prints JSON, whose last member lists the violations.
        is_caught = result.returncode == 1 and result.stdout.rstrip().endswith(("failed", '" ]\n}'))
    print(f"{name}: {'caught' if is_caught else 'MISSED'}", *evidence, sep="\n    ", flush=True)
    return is_caught


def check_low_caps(clone: Path) -> bool:
    for cap in LOW_CAPS:
        path = find_source(clone, cap)
        path.write_text(plant_fault(path.read_text(), cap))
    return all([subprocess.run(command, cwd=clone, check=False).returncode == 0
                for command in (SIMULATE_FILES, SIMULATE_DISKS)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="FAULT", help="default: every fault in faults.py")
    parser.add_argument("--dry-run", action="store_true", help="only verify that each fault matches its source file")
    parser.add_argument("--low-caps", action="store_true", help="instead, lower the scanner's caps and expect a pass")
    arguments = parser.parse_args()
    names = arguments.names or list(FAULTS)
    for name in names:
        if name not in FAULTS:
            parser.error(f"faults.py has no fault {name!r}")
    for fault in [FAULTS[name] for name in names] + LOW_CAPS:
        plant_fault(find_source(ROOT, fault).read_text(), fault)
    if arguments.dry_run:
        return
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["git", "clone", "--quiet", os.fspath(ROOT), directory], check=True)
        clone = Path(directory)
        results = [check_low_caps(clone)] if arguments.low_caps else [check_fault(clone, name) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
