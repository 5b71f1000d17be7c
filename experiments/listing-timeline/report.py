#!/usr/bin/env python3
"""Joins the benchmark's request times with the devices' phase times. See README.md."""

import collections
import json
import pathlib
import re
import statistics
import sys

TAIL_FRACTION = 0.02
MIN_SHOWN_MICROSECONDS = 40
OVERLAPPING_LABELS = ("cpu", "kb", "runqueue")
SAFEPOINT = re.compile(r"\[(\d+)ns\].*Safepoint .*Total: (\d+) ns")


def read_pauses(lines):
    """Returns the start and end of each safepoint, in nanoseconds."""
    matches = filter(None, map(SAFEPOINT.search, lines))
    return [(int(match[1]) - int(match[2]), int(match[1])) for match in matches]


def sum_overlap_micros(pauses, start, end):
    return sum(max(0, min(end, last) - max(start, first)) for first, last in pauses) // 1000


def read_server_requests(lines):
    """Returns (start in nanoseconds, microseconds by phase) lists by query string."""
    requests = collections.defaultdict(list)
    for line in lines:
        if line.startswith("TL ") and "[" not in line:
            _, start, query, *pairs = line.split()
            phases = collections.Counter()
            for pair in pairs:
                label, value = pair.split("=")
                phases[label] += int(value)
            requests[query].append((int(start), phases))
    return requests


def join_requests(progress_file, household_directory):
    """Returns the phases of each request by (scenario, device class)."""
    logs = {
        log_file.parent.name: log_file.read_text().splitlines()
        for log_file in household_directory.glob("*/serve.log")
    }
    server_requests = {device: read_server_requests(lines) for device, lines in logs.items()}
    server_pauses = {device: read_pauses(lines) for device, lines in logs.items()}
    progress_lines = progress_file.read_text().splitlines()
    client_pauses = read_pauses(progress_lines)
    groups = collections.defaultdict(list)
    pending = []
    for line in progress_lines:
        if line.startswith("CL ") and "[" not in line:
            pending.append(line.split()[1:])
        elif match := re.search(r"\] (t[156]) (warm-up)?", line):
            scenario = match[2] or match[1]
            for device, *times, target in pending:
                scheduled, sent, received = map(int, times)
                for start, phases in server_requests[device][target.split("?")[1]]:
                    if sent <= start <= received:
                        inside = sum(v for k, v in phases.items() if k not in OVERLAPPING_LABELS)
                        timeline = {
                            "total": (received - scheduled) // 1000,
                            "gc": sum_overlap_micros(server_pauses[device], scheduled, received),
                            "client_gc": sum_overlap_micros(client_pauses, scheduled, received),
                            "late": (sent - scheduled) // 1000,
                            "send": (start - sent) // 1000,
                            **phases,
                            "receive": (received - start) // 1000 - inside,
                        }
                        device_class = "phone" if device.startswith("phone") else "computer"
                        groups[scenario, device_class].append(timeline)
                        break
            pending = []
    return groups


def format_phases(timelines, summarize):
    labels = dict.fromkeys(label for timeline in timelines for label in timeline if label != "kb")
    values = {label: summarize(t.get(label, 0) for t in timelines) for label in labels}
    threshold = max(MIN_SHOWN_MICROSECONDS, values["total"] / 50)
    return " ".join(f"{k} {v / 1000:.2f}" for k, v in values.items() if v >= threshold)


def format_rounds(figures):
    """Returns each round's time, and its p50/p99 of the worst class of computer and of phones."""
    texts = []
    for round_figures in figures.get("rounds", []):
        latencies = round_figures.get("listing_latency", round_figures)
        parts = [f"{round_figures['seconds']:.2f} s"] if "seconds" in round_figures else []
        for is_phone in (False, True):
            values = [v for label, v in latencies.items() if (label == "phone") == is_phone]
            if values:
                parts.append("%.1f/%.1f" % tuple(max(v[k] for v in values) for k in ("p50_ms", "p99_ms")))
        texts.append(" ".join(parts))
    return "; ".join(texts)


def main(result_file, progress_file, household_directory):
    for (scenario, device_class), timelines in join_requests(
        progress_file, household_directory
    ).items():
        if scenario == "t6" and device_class == "computer":
            full_pages = [timeline for timeline in timelines if "clash" in timeline]
            print("t6 computer, median:", format_phases(full_pages, statistics.median))
        if scenario != "warm-up":
            timelines.sort(key=lambda timeline: -timeline["total"])
            tail = timelines[: max(1, int(len(timelines) * TAIL_FRACTION))]
            print(f"{scenario} {device_class}, tail:", format_phases(tail, statistics.mean))
    result = json.loads(result_file.read_text())
    print(result.get("error", "")[:300], end="")
    for scenario in [name for name in result if name in ("t1", "t6")]:
        print(f"{scenario}:", format_rounds(result[scenario]))


if __name__ == "__main__":
    main(*map(pathlib.Path, sys.argv[1:]))
