"""Records events from many threads, and provides the command line that the scenarios share."""

import argparse
import collections
import contextlib
import itertools
import json
import random
import shutil
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from network_support import Fixture

Event = dict[str, Any]
Check = Callable[[list[Event]], Iterator[str]]
MAX_PRINTED_VIOLATIONS = 6


class Recorder:
    """Appends events to a JSON Lines file, and owns the threads of the load. Times are seconds since its creation."""

    def __init__(self, path: Path, seed: int) -> None:
        self.file, self.seed, self.lock = path.open("w"), seed, threading.Lock()
        self.origin, self.stop_event = time.monotonic(), threading.Event()
        self.threads: list[threading.Thread] = []
        self.failures: list[str] = []

    def get_time(self) -> float:
        return round(time.monotonic() - self.origin, 3)

    @contextlib.contextmanager
    def record_event(self, kind: str, **fields: object) -> Iterator[Event]:
        """Yields the event for the caller to complete. Its `start` and `end` enclose the block."""
        event = {"kind": kind, "start": self.get_time(), **fields}
        try:
            yield event
        finally:
            event["end"] = self.get_time()
            with self.lock:
                print(json.dumps(event), file=self.file, flush=True)

    def add_event(self, kind: str, **fields: object) -> None:
        with self.record_event(kind, **fields):
            pass

    def start_loop(self, name: str, run_step: Callable[[random.Random], object], mean_gap_s: float) -> None:
        """Calls `run_step` repeatedly in a new thread, until `stop_load`."""
        def run_loop() -> None:
            generator = random.Random(f"{self.seed} {name}")
            try:
                while not self.stop_event.wait(generator.uniform(0.5, 1.5) * mean_gap_s):
                    run_step(generator)
            except Exception:
                self.failures.append(f"{name}: {traceback.format_exc()}")
                self.stop_event.set()

        self.threads.append(threading.Thread(target=run_loop, name=name, daemon=True))
        self.threads[-1].start()

    def start_faults(self, name: str, fault_names: Sequence[str], inject_fault: Callable[[str, random.Random], None],
                     mean_gap_s: float) -> None:
        """Injects `fault_names` one at a time, in a random order that repeats."""
        if fault_names:
            names = itertools.cycle(random.Random(f"{self.seed} {name}").sample(fault_names, len(fault_names)))
            self.start_loop(f"faults of {name}", lambda generator: inject_fault(next(names), generator), mean_gap_s)

    def stop_load(self, delay_s: float) -> None:
        self.stop_event.wait(delay_s)
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        if self.failures:
            raise RuntimeError("\n".join(self.failures))


def select_events(events: list[Event], kind: str, **fields: object) -> list[Event]:
    return [event for event in events
            if event["kind"] == kind and all(event.get(name) == value for name, value in fields.items())]


def find_faults(events: list[Event], request: Event, slack_s: float) -> list[Event]:
    """Returns the faults that overlap `request`, or ended at most `slack_s` before it."""
    return [fault for fault in select_events(events, "fault")
            if fault["start"] <= request["end"] and request["start"] <= fault["end"] + slack_s]


def report_violations(path: Path, checks: Sequence[Check]) -> int:
    events = sorted(map(json.loads, path.read_text().splitlines()), key=lambda event: event["start"])
    counts = collections.Counter(
        " ".join(filter(None, (event["kind"], event.get("fault"), event.get("error")))) for event in events)
    print(", ".join(f"{name}: {count}" for name, count in sorted(counts.items())))
    total_count = 0
    for check in checks:
        violations = list(check(events))
        total_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations",
              *(text[:500] for text in violations[:MAX_PRINTED_VIOLATIONS]), sep="\n    ")
    return total_count


def run_check(description: str, run_scenario: Callable[[Fixture, Recorder, argparse.Namespace], None],
              fault_names: Sequence[str], checks: Sequence[Check]) -> None:
    """Exits with 0 without a violation, 1 with one, and 2 if the scenario itself failed."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history", type=Path, help="the JSON Lines file; the devices' logs are copied beside it")
    parser.add_argument("--seed", type=int, default=1, help="fixes the choices, not the timing")
    parser.add_argument("--seconds", type=int, default=180, help="the duration of the load")
    parser.add_argument("--faults", type=lambda text: text.split(",") if text else [], default=list(fault_names),
                        help=f"default: {','.join(fault_names)}")
    parser.add_argument("--check-only", action="store_true", help="check an existing history")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.faults) - set(fault_names):
        parser.error(f"--faults has unknown names: {sorted(unknown_names)}")
    if not arguments.check_only:
        try:
            with Fixture() as fixture:
                recorder = Recorder(arguments.history, arguments.seed)
                try:
                    run_scenario(fixture, recorder, arguments)
                finally:
                    recorder.stop_event.set()
                    for log_path in fixture.root.glob("*.log"):
                        shutil.copy(log_path, arguments.history.with_suffix(f".{log_path.name}"))
        except Exception:
            traceback.print_exc()
            sys.exit(2)
    sys.exit(1 if report_violations(arguments.history, checks) else 0)
