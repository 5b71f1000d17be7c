"""A suffix is shown only for clashing names, and a moved folder is at the path that `folder move` reports.

Cause: the page's openMoveDialog sends the listed name, suffix included, and FolderWriter.moveFolder stores the
folder's own suffix as part of its name, which then gets a second suffix. --control: the destination is given
without the suffix.

Found by: the independent test of disks and annotations, on bf24f69.
"""

# Expected failure: and stat of

from disk_support import IS_CONTROL, run_case, start_household, wait_for_convergence


def find_violation():
    with start_household("desktop", "laptop") as (_, desktop, laptop):
        laptop.call_api("POST", "sync/pause")
        desktop.call_api("PUT", "folders", {"rule": "kind:photo"}, path="/Trip")
        laptop.call_api("PUT", "folders", {"rule": "kind:video"}, path="/Trip")
        laptop.call_api("POST", "sync/resume")
        wait_for_convergence(desktop, laptop)
        listed_name = next(name for name in desktop.list_names("/") if name.startswith("Trip~"))

        destination = "/Archive/" + ("Trip" if IS_CONTROL else listed_name)
        desktop.call_api("POST", "folders/move", {"from": "/" + listed_name, "to": destination})
        names = desktop.list_names("/Archive")
        if names != ["Trip"]:
            return (
                f"/Archive lists {names}, and stat of {destination} returns "
                f"{desktop.send_request('GET', 'stat', path=destination)[0]}"
            )


run_case(find_violation)
