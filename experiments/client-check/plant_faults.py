#!/usr/bin/env python3
"""Shows that the checks can fail: plants one fault at a time in a temporary clone, and runs a scenario there.

Exits with status 1 if the expected check reports no violation.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
WEB = "server/src/main/resources/hometree/web"
TREE = "core/src/main/java/hometree/tree"
RETENTION = "device/src/main/java/hometree/backup/Retention.java"


@dataclass(frozen=True)
class Fault:
    path: str
    original: str
    replacement: str
    scenario: str
    injected_faults: str
    expected_check: str
    load_s: int = 60


FAULTS = {
    "drop-edit-after-network-failure": Fault(
        f"{WEB}/offline/outbox.js", '  "already_exists",', '  "already_exists", "unreachable",',
        "phone", "disconnect_phone,kill_member", "check_survival"),
    "deliver-newest-edit-first": Fault(
        f"{WEB}/offline/outbox.js", "queued of lackedEdits", "queued of lackedEdits.reverse()",
        "phone", "disconnect_phone", "check_prefixes"),
    "list-without-pending-edits": Fault(
        f"{WEB}/offline/local-view.js", "selectLaterEdits(await readEdits(), manifest)", "[]",
        "phone", "disconnect_phone", "check_monotonicity"),
    "claim-readiness-without-files": Fault(
        f"{WEB}/offline/pin-store.js", "ready: pins.every((pin) => pin.ready)", "ready: true",
        "phone", "disconnect_phone,kill_member,slow_phone", "check_claims"),
    "ignore-second-relay": Fault(
        "device/src/main/java/hometree/transport/relay/RelaySelection.java", "REGISTRATION_COUNT = 2",
        "REGISTRATION_COUNT = 1", "away", "freeze_relay", "check_read_failures"),
    "refuse-late": Fault(
        "device/src/main/java/hometree/content/peer/SourceSearch.java",
        "throw reachability.createRefusal(file, ownerRefusal);",
        "java.util.concurrent.locks.LockSupport.parkNanos(3_000_000_000L);"
        " throw reachability.createRefusal(file, ownerRefusal);", "away", "cut_off_hotel", "check_deadlines"),
    "acknowledge-upload-without-fsync": Fault(
        "device/src/main/java/hometree/scan/disk/DirectoryHandle.java", "channel.force(true);", "channel.size();",
        "backup", "power_loss", "check_uploads"),
    "restore-newest-version": Fault(
        "device/src/main/java/hometree/backup/Span.java", "fromMillis <= millis && (millis < toMillis || isOpen())",
        "isOpen()", "backup", "", "check_backups"),
    "omit-versions-from-quota": Fault(
        "device/src/main/java/hometree/upload/Quotas.java", "{versions.getUsage(directory)}", "{0}",
        "backup", "", "check_quotas"),
    "expire-while-suspended": Fault(
        RETENTION, "&& getSuspendingFileCount() == 0", "", "drive", "", "check_restores"),
    "expire-by-one-clock": Fault(
        "device/src/main/java/hometree/backup/ClockReadings.java", "return findAgreedDay() - ",
        "return toUtcDay(hostMillis) - ", "drive", "", "check_expiry"),
    "never-renew-mapping": Fault(
        "device/src/main/java/hometree/transport/mapping/PortMapping.java", "leaseSeconds / 2", "300",
        "mapping", "restart_router", "check_recoveries", 100),
    "apply-edits-separately": Fault(
        "server/src/main/java/hometree/api/endpoint/EditEndpoints.java", "editsWithCopies.add(edit);",
        "node.getTree().getEditor().applyEdits(List.of(edit));", "mapping", "", "check_refused_writes", 20),
    "load-wrong-sums": Fault(
        f"{TREE}/usage/SubtreeSumIndex.java", "new Sum(reader.readSignedVarint(),",
        "new Sum(reader.readSignedVarint() + 1,", "index", "stop", "check_answers", 30),
    "load-no-clutter": Fault(
        f"{TREE}/clutter/ClutterIndex.java", " Bitmaps.decodeBitmap(reader.readBytes()));", " new RoaringBitmap());",
        "index", "stop", "check_answers"),
    "misplace-trigrams": Fault(
        f"{TREE}/column/NameTrigrams.java", "|= 1L << wordIndex", "|= 1L << (wordIndex | 1)",
        "index", "", "check_answers", 10),
    "trust-damaged-pages": Fault(
        "core/src/main/java/hometree/index/Page.java", "computeChecksum(start, byteCount) == expectedChecksum", "true",
        "index", "damage_index,damage_mapped_index", "check_answers"),
    "pair-after-restore": Fault(
        "server/src/main/java/hometree/node/SessionGate.java", "() -> !replica.getRollbackStatus().isRestricted(),",
        "() -> true,", "index", "restore", "check_admissions", 20),
    "list-after-restore": Fault(
        "server/src/main/java/hometree/node/SessionGate.java", "() -> !status.hasPendingLoss()", "() -> true",
        "index", "restore", "check_monotonicity", 20),
    "acknowledge-note-without-fsync": Fault(
        "core/src/main/java/hometree/store/MirroredKeyValueStore.java", "store.write(versioned, sync)",
        "store.write(versioned, false)", "store", "power_loss", "check_notes", 20),
}


def check_fault(clone: Path, name: str) -> bool:
    fault = FAULTS[name]
    path = clone / fault.path
    source = path.read_text()
    if source.count(fault.original) != 1:
        sys.exit(f"{fault.path}: expected 1 match of {fault.original!r}, found {source.count(fault.original)}")
    path.write_text(source.replace(fault.original, fault.replacement))
    subprocess.run(["./hometree", "--version"], cwd=clone, check=True, capture_output=True)
    result = subprocess.run(
        [sys.executable, "-B", DIRECTORY / f"{fault.scenario}_check.py", clone.parent / "history.jsonl",
         "--seconds", str(fault.load_s), "--faults", fault.injected_faults],
        cwd=clone, env=os.environ | {"PYTHONPATH": "cases/support"}, capture_output=True, text=True)
    path.write_text(source)
    evidence = re.search(rf"^{fault.expected_check}: [1-9].*\n.*", result.stdout, re.MULTILINE)
    print(f"{name}: caught by {evidence[0]}" if evidence else f"{name}: MISSED\n{result.stdout}{result.stderr}",
          flush=True)
    return evidence is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="FAULT", help=f"default: {' '.join(FAULTS)}")
    names = parser.parse_args().names or list(FAULTS)
    if unknown_names := set(names) - set(FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_names)}")
    with tempfile.TemporaryDirectory() as directory:
        clone = Path(directory, "clone")
        subprocess.run(["git", "clone", "--quiet", DIRECTORY.parents[1], clone], check=True)
        sys.exit(0 if all([check_fault(clone, name) for name in names]) else 1)


if __name__ == "__main__":
    main()
