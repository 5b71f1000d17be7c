"""A cursor lasts 10 idle minutes, whatever the wall clock does.

Tree.start gave CursorStore the wall clock, so a forward step, such as the first time sync after a boot, expired every
cursor. `--control` omits the step.

Found by: the independent test of the core, on d89e075a.
"""

from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    nas = fixture.start_device("nas", clock_offset_s=-3600)
    nas.call_api("PUT", "folders", {"rule": ""}, path="/Album")
    cursor = nas.call_api("GET", "list", path="/", limit=1)["next_cursor"]
    nas.set_clock_offset(-3600 if IS_CONTROL else 0)
    if (status := nas.send_request("GET", "list", path="/", cursor=cursor)[0]) != 200:
        return f"the second page returned {status}, expected 200"


run_case(find_violation)
