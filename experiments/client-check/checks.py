"""The checks of docs/promises.md that apply to every scenario. Each yields a line per violation."""

import bisect
import collections
from collections.abc import Iterator

from history import Event, select_events
from workload import MAX_VERSIONS


def is_outcome_unknown(request: Event) -> bool:
    return request.get("error") in ("no_response", "unreachable", "internal_error") or (
        request.get("error") == "storage_failure" and "unknown" in request["detail"])


def is_refused(request: Event) -> bool:
    return "error" in request and not is_outcome_unknown(request)


def is_failure(request: Event) -> bool:
    """Returns whether `request` got an error other than the one that it was made for."""
    return "error" in request and not (
        request.get("is_invalid") and request["error"] in ("invalid_request", "edit_conflict"))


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
    """P1: every final state has each acknowledged write."""
    for final in select_listings(select_events(events, "final")):
        for write in select_events(events, "write", error=None):
            if not is_visible(final, write["client"], write["step"]):
                yield f"{final['client']} lacks step {write['step']}: {describe_request(write)}"


def check_refused_writes(events: list[Event]) -> Iterator[str]:
    """A request with an invalid edit is refused, and no listing of any client ever shows a refused write."""
    listings = select_listings(events)
    for write in select_events(events, "write"):
        if write.get("is_invalid") and "error" not in write:
            yield f"the invalid {describe_request(write)} was acknowledged"
        elif write.get("is_invalid") or is_refused(write):
            if listing := next((each for each in listings if is_visible(each, write["client"], write["step"])), None):
                yield f"{describe_request(listing)} has step {write['step']} of the refused {describe_request(write)}"


def check_prefixes(events: list[Event]) -> Iterator[str]:
    """P3: no listing has a writer's step without its earlier acknowledged ones."""
    acknowledged = {(write["client"], write["step"]) for write in select_events(events, "write", error=None)}
    for listing in select_listings(events):
        for writer, (highest_step, absent_steps) in listing["steps"].items():
            if gaps := [step for step in absent_steps if (writer, step) in acknowledged]:
                yield f"{describe_request(listing)} has step {highest_step} of {writer} without {gaps}"


def check_monotonicity(events: list[Event]) -> Iterator[str]:
    """P3: a client sees its own writes and all that it has seen, unless it is a device that was restored since.

    After each waiver, a phone may lose the other phones' steps once: no member has them until those send them again.
    """
    observations = collections.defaultdict(list)
    for event in sorted(events, key=lambda event: event["end"]):
        if "steps" in event or (event["kind"] in ("write", "rollback") and "error" not in event):
            observations[event["client"]].append(event)
    for client, history in observations.items():
        end_times, seen_steps, position = [event["end"] for event in history], set(), 0
        waivers = select_events(events, "waiver", client=client)
        for listing in sorted(select_listings(history), key=lambda event: event["start"]):
            end_position = bisect.bisect_left(end_times, listing["start"])
            for event in history[position:end_position]:
                if event["kind"] == "rollback":
                    seen_steps = set()
                else:
                    seen_steps |= list_visible_steps(event) if "steps" in event else {(client, event["step"])}
            position = end_position
            if lost_steps := seen_steps - list_visible_steps(listing):
                seen_steps -= lost_steps
                waiver = next((each for each in waivers if each["start"] <= listing["end"] <= each["end"] + 60), None)
                if waiver and all(writer != client and writer.startswith("phone") for writer, _ in lost_steps):
                    waivers.remove(waiver)
                else:
                    yield f"{describe_request(listing)} lacks {len(lost_steps)} steps, such as {sorted(lost_steps)[:4]}"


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
        yield f"{describe_request(event)} timed out {event.get('texts', '')}"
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


COMMON_CHECKS = [check_survival, check_refused_writes, check_prefixes, check_monotonicity, check_content,
                 check_convergence]
