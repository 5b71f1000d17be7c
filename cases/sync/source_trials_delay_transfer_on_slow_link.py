"""A returning device converges within 60 s if its link carries the backlog in that time.

Trigger: the device reaches four peers through its own link of 224 kbit/s, which carries the checkpoint in 48 s.
Cause: TransferSources tries up to four sources before it keeps a slow one. A chunk in flight cannot be cancelled, so
each replaced source still sends one, which is discarded. --control leaves one peer.
Found by: the independent review of the fixes for slow links.
"""

# Expected failure: no convergence within 60 s
# Attempts: 2
from core_support import create_volume, has_equal_digests, wait_for_checkpoint, write_until_log_is_trimmed
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case, run_command


def find_violation(fixture):
    nas = fixture.start_device("nas", namespace=fixture.create_host("nas", "10.77.0.2"))
    names = ["laptop"] if IS_CONTROL else ["laptop", "desktop", "tablet", "server"]
    laptop, *relays = [
        fixture.start_device(name, nas, namespace=fixture.create_host(name, f"10.77.0.{index}"))
        for index, name in enumerate(names, 3)
    ]
    file_ids = create_volume(nas, fixture.root / "files", [f"{index}.txt" for index in range(2000)])
    wait_for_convergence(nas, laptop, *relays)
    laptop.call_api("POST", "sync/pause")
    write_until_log_is_trimmed(nas, list(file_ids.values()))
    for relay in relays:
        wait_for_checkpoint(relay)
    wait_for_convergence(nas, *relays)
    command = "tc qdisc add dev laptop root tbf rate 224kbit burst 4k latency 300ms"
    run_command(*fixture.switch.command_prefix, *command.split())
    laptop.call_api("POST", "sync/resume")
    if not wait_until(lambda: has_equal_digests(nas, laptop), 60):
        return f"no convergence within 60 s; progress: {laptop.get_status().get('transfer')}"


run_case(find_violation)
