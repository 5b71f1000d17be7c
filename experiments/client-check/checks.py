"""The checks of docs/promises.md that apply to every scenario. Each yields a line per violation."""

import bisect
import collections
from collections.abc import Iterator

from history import Event, find_faults, select_events
from workload import MAX_VERSIONS

UNKNOWN_OUTCOMES = ("no_response", "unreachable", "storage_failure", "internal_error")


def is_visible(listing: Event, writer: str, step: int) -> bool:
    highest_step, absent_steps = listing["steps"].get(writer, (-1, []))
    return step <= highest_step and step not in absent_steps


def list_visible_steps(listing: Event) -> set[tuple[str, int]]:
    return {(writer, step) for writer, (highest_step, absent_steps) in listing["steps"].items()
            for step in range(highest_step + 1) if step not in absent_steps}


def select_listings(events: list[Event]) -> list[Event]:
    return [event for event in events if "steps" in event]


def describe_request(event: Event) -> str:
    outcome = f" ({event['error']}: {event['detail']})" if "error" in event else ""
    return f"{event['kind']} on {event['client']} from {event['start']} to {event['end']} s{outcome}"


def check_survival(events: list[Event]) -> Iterator[str]:
    """P1: every final state has each acknowledged write, and no refused one."""
    for final in select_listings(select_events(events, "final")):
        for write in select_events(events, "write"):
            is_listed = is_visible(final, write["client"], write["step"])
            if write.get("error") not in UNKNOWN_OUTCOMES and is_listed == ("error" in write):
                yield f"{final['client']} {'has' if is_listed else 'lacks'} step {write['step']}: " \
                      f"{describe_request(write)}"


def check_prefixes(events: list[Event]) -> Iterator[str]:
    """P3: no listing has a writer's step without its earlier acknowledged ones."""
    acknowledged = {(write["client"], write["step"]) for write in select_events(events, "write", error=None)}
    for listing in select_listings(events):
        for writer, (highest_step, absent_steps) in listing["steps"].items():
            if gaps := [step for step in absent_steps if (writer, step) in acknowledged]:
                yield f"{describe_request(listing)} has step {highest_step} of {writer} without {gaps}"


def check_monotonicity(events: list[Event]) -> Iterator[str]:
    """P3: a client sees its own writes and all that it has seen, unless it is a device that was restored since."""
    observations = collections.defaultdict(list)
    for event in sorted(events, key=lambda event: event["end"]):
        if "steps" in event or (event["kind"] in ("write", "rollback") and "error" not in event):
            observations[event["client"]].append(event)
    for client, history in observations.items():
        end_times, seen_steps, position = [event["end"] for event in history], set(), 0
        for listing in sorted(select_listings(history), key=lambda event: event["start"]):
            end_position = bisect.bisect_left(end_times, listing["start"])
            for event in history[position:end_position]:
                if event["kind"] == "rollback":
                    seen_steps = set()
                else:
                    seen_steps |= list_visible_steps(event) if "steps" in event else {(client, event["step"])}
            position = end_position
            if client.startswith("phone") and any(
                    fault["fault"] == "restore_unsynced_member" for fault in find_faults(events, listing, 60)):
                # No member has the other phones' latest edits until those send them again.
                seen_steps = {step for step in seen_steps if step[0] == client or not step[0].startswith("phone")}
            if lost_steps := seen_steps - list_visible_steps(listing):
                yield f"{describe_request(listing)} lacks {len(lost_steps)} steps, such as {sorted(lost_steps)[:4]}"
                seen_steps -= lost_steps


def check_content(events: list[Event]) -> Iterator[str]:
    """P2: every received byte is of one version, which is no older than the listed one."""
    for read in select_events(events, "read"):
        if read.get("is_exact") is False:
            yield f"{describe_request(read)} returned wrong bytes of {read['path']}"
        elif "size" in read and read["size"] % MAX_VERSIONS < read["listed_size"] % MAX_VERSIONS:
            yield f"{describe_request(read)} returned size {read['size']}; the listed size is {read['listed_size']}"


def check_convergence(events: list[Event]) -> Iterator[str]:
    """P4: all clients list one tree within 60 s, and no process has exited."""
    for event in select_events(events, "convergence", is_converged=False):
        yield f"{describe_request(event)} timed out"
    for event in select_events(events, "process"):
        if event["exit_status"] is not None:
            yield f"{event['client']} exited with status {event['exit_status']}"
    finals = select_events(events, "final")
    if not finals:
        yield "the history has no final state"
    for final in finals:
        if "error" in final:
            yield describe_request(final)
        elif differences := set(final["tree"].items()) ^ set(finals[0].get("tree", {}).items()):
            yield f"{final['client']} and {finals[0]['client']} differ in {sorted(dict(differences))[:5]}"


COMMON_CHECKS = [check_survival, check_prefixes, check_monotonicity, check_content, check_convergence]
