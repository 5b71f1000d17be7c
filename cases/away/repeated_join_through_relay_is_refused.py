"""The same key may repeat an interrupted join (SEC2, docs/security.md).

Trigger: the inviter has enrolled a laptop that joins through a relay, but the laptop could not finish, here because
its disk was full. The same command is then repeated. `--control` does the same on the home network.

Cause (inferred from the code): the joining process registers with the relay under its own key, which is now a
member's. InvitationService.renameMembersWithSameName finds that member reachable, and refuses the name before it
compares the two IDs.
"""
# Expected failure: expected the repeated join to succeed

from away_support import Internet, Relay, add_relays, create_namespace
from core_support import fill_disk
from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case

FREE_BYTES = 16 << 10


def find_violation(fixture: Fixture) -> str | None:
    disk = fixture.create_file_system("disk", size_bytes=64 << 20)
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    add_relays([Relay(internet, 443)], nas)
    host = create_namespace(fixture)
    (internet.home if IS_CONTROL else internet.hotel).attach_host(host)
    laptop = fixture.create_device("laptop", namespace=host, home=disk.mount_point / "home")
    command = ("join", nas.run_cli("invite").stdout.strip(), "--name", "laptop")

    # The free space holds the key, but not the store.
    (disk.mount_point / "spare").write_bytes(bytes(FREE_BYTES))
    fill_disk(disk.mount_point)
    (disk.mount_point / "spare").unlink()
    first_result = laptop.run_cli(*command, check=False)
    names = [device["name"] for device in nas.call_api("GET", "devices")["devices"]]
    if not first_result.returncode or "laptop" not in names:
        raise RuntimeError(f"the first join was not interrupted after the enrolment: {first_result.stderr}")
    (disk.mount_point / "filler").unlink()

    results = []
    while len(results) < 3 and (not results or results[-1].returncode):
        results.append(laptop.run_cli(*command, check=False))
    if results[-1].returncode:
        return f"expected the repeated join to succeed; got {len(results)} times: {results[-1].stderr.strip()}"
    laptop.start_process()
    wait_for_convergence(nas, laptop)
    return None


run_case(find_violation)
