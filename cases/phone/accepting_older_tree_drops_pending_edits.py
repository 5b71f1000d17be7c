"""A phone keeps its own edits when it takes an older tree, so none is lost with one member (docs/phones.md; PHO4, P1).

Trigger: the NAS tags a file and lists a new one, and is switched off before the others have synced. The phone removes
that tag and annotates the new file. The page offers "Use it as it is", and says that newer changes still arrive. After
that choice the NAS returns. The tag is back, with no conflict or refusal, and the note stays refused.
--control does not press the button.
Cause (inferred): once the session is cleared or waived, `DeliveryEndpoints.deliverEdit` no longer tests
`required_changes`. `AnnotationWriter.removeValue` writes nothing for a base that it lacks, but the receipt is written.
An unknown ID gets `not_found`, which `deliverEdit` in web/offline/outbox.js takes as final.
"""
# Expected failure: the files have [{'tags': ['delete'], 'note': None

from household import wait_for_convergence, wait_until
from member_support import read_json, start_members, wait_for_member
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case, write_files
from phones_support import accept_older_tree, describe_entry, edit_on_phone

OLD_FILE, NEW_FILE = "/Devices/nas/media/old.txt", "/Devices/nas/media/new.txt"


def find_violation() -> str | None:
    with start_members(Phone) as (root, phone, nas, desktop, laptop):
        write_files(root / "media", {"old.txt": "old"})
        nas.add_volume(root / "media")
        wait_for_convergence(nas, desktop, laptop)
        nas.call_api("POST", "sync/pause")
        write_files(root / "media", {"new.txt": "newer"})
        nas.rescan_volumes()
        nas.edit_entry(OLD_FILE, add_tags=["delete"])
        require_condition(lambda: read_json(phone, "search", rule="tag:delete")["entries"], "the tag on the phone")
        nas.kill_process()
        wait_for_member(phone, "desktop", "laptop")
        edit_on_phone(phone, OLD_FILE, remove_tags=["delete"])
        edit_on_phone(phone, NEW_FILE, set={"note": "keep"})
        phone.wait_for_text("#banner", "Use it as it is")
        if not IS_CONTROL:
            accept_older_tree(phone, 0)
            # A press can be without effect: see waiting_edit_undoes_use_it_as_it_is.py. This command is its equivalent.
            if not wait_until(lambda: phone.count_pending_edits() == 0, 8):
                for member in desktop, laptop:
                    member.run_cli("sync", "accept-stale")
        wait_until(lambda: phone.count_pending_edits() == 0, 10)
        nas.start_process()
        nas.call_api("POST", "sync/resume")
        wait_for_convergence(nas, desktop, laptop)

        def describe_files() -> list[dict]:
            return [describe_entry(desktop, path) for path in (OLD_FILE, NEW_FILE)]

        expected = [{"tags": [], "note": note, "conflict_count": 0} for note in (None, "keep")]
        if not wait_until(lambda: describe_files() == expected, 20):
            errors = [edit["error"] for edit in phone.read_store("outbox") if "error" in edit]
            return f"the files have {describe_files()}, expected {expected}; the phone's refusals are {errors}"
        return None


run_phone_case(find_violation)
