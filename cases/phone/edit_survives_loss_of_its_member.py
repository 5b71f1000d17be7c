"""The edits that only one member has received survive its loss, and the phone keeps editing through another.

Trigger: the NAS stops syncing, applies a note, a new album and two links, and is then lost for good. The page corrects
the note and removes one link. --control lets the NAS sync before it is lost.
Cause: the page deleted an edit once one member had it, and the others refused a session that covered that member.
"""

from household import Device, wait_for_convergence, wait_until
from member_support import NOTE_SCRIPT, PAGE_SCRIPT, TICKET, VOLUME, read_json, start_members
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case

ALBUM_SCRIPT = 'await modules["core/api.js"].sendJson("PUT", "folders", { path: "/Trip" }, {});'
LINK_SCRIPT = """
const { getJson, sendJson } = modules["core/api.js"];
const { id } = await getJson("stat", { path: arguments[1] });
await sendJson("POST", `folders/${arguments[0]}`, {}, { folder: "/Trip", ids: [id] });
"""
INCLUDED_SCRIPT = PAGE_SCRIPT + "return (await modules['offline/tree-sync.js'].loadManifest()).includedSequences"


def list_names(device: Device, path: str) -> list[str]:
    return [entry["name"] for entry in device.call_api("GET", "list", path=path)["entries"]]


def describe_member(device: Device) -> tuple:
    entry = device.stat_path(TICKET)
    names = list_names(device, "/Trip") if "Trip" in list_names(device, "/") else None
    return entry["attributes"].get("note"), entry["conflicts"], names


def find_violation() -> str | None:
    with start_members(Phone) as (_, phone, nas, desktop, laptop):
        require_condition(lambda: read_json(phone, "search", rule="ticket")["total_count"] == 1, "the ticket")
        if not IS_CONTROL:
            nas.call_api("POST", "sync/pause")
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "typo")
        phone.run_script(PAGE_SCRIPT + ALBUM_SCRIPT)
        for path in TICKET, f"{VOLUME}/page.html":
            phone.run_script(PAGE_SCRIPT + LINK_SCRIPT, "link", path)
        # The later edits are then based on the NAS's revisions.
        require_condition(
            lambda: {edit["sequence"] for edit in phone.read_store("outbox")} <= set(phone.run_script(INCLUDED_SCRIPT)),
            "a stored tree that includes the edits",
        )
        if IS_CONTROL:
            wait_for_convergence(nas, desktop, laptop)
        nas.kill_process()

        phone.call_session("POST", "refresh", {})
        phone.run_script(PAGE_SCRIPT + NOTE_SCRIPT, TICKET, "corrected")
        phone.run_script(PAGE_SCRIPT + LINK_SCRIPT, "unlink", f"{VOLUME}/page.html")
        expected = ("corrected", [], ["ticket.txt"])
        if not wait_until(lambda: describe_member(desktop) == describe_member(laptop) == expected, 60):
            return f"the remaining members have {describe_member(desktop)}, expected {expected}"

        # It was only off after all, so each of the first edits now exists twice.
        nas.start_process()
        nas.call_api("POST", "sync/resume")
        wait_for_convergence(nas, desktop, laptop)
        if describe_member(nas) != expected:
            return f"after its return, the NAS has {describe_member(nas)}, expected {expected}"
        require_condition(lambda: not phone.read_store("outbox"), "the release of the replicated edits")
        return None


run_phone_case(find_violation)
