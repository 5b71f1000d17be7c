"""Follows "A forwarded port", "A relay", "Metered links" and "Checking" of docs/guides/away.md, behind kernel NAT.

Left out: "A mapped port" and "Phones", which port_mapping_reaches_home.py and phone_uses_public_name.py in cases/away
follow, and `doctor`. The forwarded port is 9000. --control changes nothing.
"""

from away_support import PEER_PORT, PUBLIC_HOST, Internet, Relay, create_namespace, wait_for_registrations
from backups_support import write_files
from guide_support import Guide, assert_contains, run_guide_case, wait_for_content, wait_for_value
from household import wait_for_convergence
from network_support import Device, Fixture

RELAYED_ROUTE = "through relay relay.example.org:443"


def check_reads(fixture: Fixture, step_name: str, *devices: Device) -> None:
    """Requires that each of the two `devices` reads a new file of the other."""
    for owner, reader in devices, reversed(devices):
        write_files(fixture.root / f"{owner.name}-docs", {step_name: owner.name})
        wait_for_content(reader, f"/Devices/{owner.name}/{owner.name}-docs/{step_name}", owner.name.encode())


def follow_guide(fixture: Fixture) -> None:
    guide, internet, hosts_path = Guide("away"), Internet(fixture), fixture.root / "hosts"
    hosts_path.write_text(f"{internet.home.public_host} home.example.org\n{PUBLIC_HOST} relay.example.org\n")
    devices = []
    for name, site in ("nas", internet.home), ("laptop", internet.hotel):
        devices.append(fixture.create_device(name, namespace=create_namespace(fixture)))
        devices[-1].environment["HOMETREE_JAVA_OPTS"] += f" -Djdk.net.hosts.file={hosts_path}"
        site.attach_host(devices[-1].namespace)
    nas, laptop = devices
    nas.run_cli("init", "--name", "nas")
    nas.start_process()

    internet.home.set_rules(forwarded_host=f"{internet.home.subnet}.2")
    address = {"home.example.org:7400": f"home.example.org:{PEER_PORT}"}
    guide.run_step(nas, "hometree device address add nas home.example.org:7400", address)
    laptop.run_cli("join", nas.call_api("POST", "invitations")["code"], "--name", "laptop")
    laptop.start_process()
    wait_for_convergence(nas, laptop)
    for device in devices:
        device.add_volume(fixture.root / f"{device.name}-docs")
    write_files(fixture.root / "nas-docs", {"forwarded": "nas"})
    wait_for_content(laptop, "/Devices/nas/nas-docs/forwarded", b"nas")
    assert_contains(guide.run_step(nas, "hometree remote status"), "home.example.org")

    relay = Relay(internet, 443)
    old_url, new_url = (
        guide.run_step(relay, "hometree relay invite --address relay.example.org:443").strip() for _ in range(2)
    )
    guide.run_step(nas, "hometree relay add URL", {"URL": old_url})
    for device in devices:
        wait_for_registrations(device, 1)
    internet.home.set_rules(filter_rule="ct status dnat drop")
    check_reads(fixture, "relayed", nas, laptop)
    wait_for_value("the route in status", lambda: RELAYED_ROUTE in guide.run_step(laptop, "hometree status"), True)

    guide.run_step(nas, "hometree relay add URL", {"URL": new_url})
    wait_for_convergence(nas, laptop)
    guide.run_step(nas, "hometree relay remove OLD_URL", {"OLD_URL": old_url})
    guide.run_step(relay, "relay revoke OLD_URL", {"OLD_URL": old_url})
    wait_for_convergence(nas, laptop)
    for device in devices:
        wait_for_registrations(device, 1)
    assert_contains(guide.run_step(laptop, "hometree relay list"), "relay.example.org")

    guide.run_step(laptop, "hometree sync metered on")
    laptop.run_cli("pin", "/Devices/nas/nas-docs")
    check_reads(fixture, "metered", nas, laptop)
    assert_contains(laptop.run_cli("pin").stdout + laptop.run_cli("status").stdout, "metered")


run_guide_case(follow_guide)
