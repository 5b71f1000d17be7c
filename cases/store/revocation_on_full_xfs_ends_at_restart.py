"""On a full XFS disk whose reserve has been used, a restart readmits revoked phones and retired devices.

Promise: a retirement or a revocation is saved on a full disk (docs/operations.md).
Cause: both replaced a file, and another writer had taken the blocks of the reserve.
--control leaves the disk with free space.
Found by: the review of the full-disk fixes.
"""
from core_support import create_volume, fill_disk, stop_process
from network_support import IS_CONTROL, run_case


def exhaust_storage(device, mount_point):
    edit = {"id": device.stat_path("/Devices/nas/files/tax.pdf")["id"]}
    fill_disk(mount_point)
    for index in range(10_000):
        if device.send_request("POST", "edits", {"edits": [{**edit, "set": {"note": str(index)}}]})[0] == 507:
            return
    raise RuntimeError("the store still accepts edits")


def find_violation(fixture):
    mount_point = fixture.create_file_system("disk", "xfs").mount_point
    nas = fixture.start_device("nas", home=mount_point / "home")
    stop_process(fixture.start_device("laptop", inviter=nas))
    create_volume(nas, fixture.root / "files", ["tax.pdf"])
    nas.call_api("PUT", "lan", {"listen": "127.0.0.1:0"})
    for name in "first", "second", "third", "kept":
        nas.call_api("POST", "lan/clients", {"name": name})
    violations = []
    for command in "lan revoke first", "lan revoke second", "lan revoke third", "device retire laptop", "lan disable":
        if not IS_CONTROL:
            exhaust_storage(nas, mount_point)
        if nas.run_cli(*command.split(), check=False).returncode != 0:
            violations.append(f"{command} fails")
    nas.kill_process()
    (mount_point / "filler").unlink(missing_ok=True)
    nas.start_process()
    status = nas.call_api("GET", "lan")
    client_names = [client["name"] for client in status["clients"]]
    if client_names != ["kept"] or status["urls"]:
        violations.append(f"after a restart {client_names} are paired at {status['urls']}")
    retired_names = [device["name"] for device in nas.call_api("GET", "devices")["devices"] if device["retired"]]
    if retired_names != ["laptop"]:
        violations.append(f"after a restart {retired_names} are retired")
    return "; ".join(violations) or None


run_case(find_violation)
