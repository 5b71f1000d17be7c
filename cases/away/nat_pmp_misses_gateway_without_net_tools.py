"""`remote enable` maps the port on a router with NAT-PMP or PCP and a public address (RTE1, docs/guides/away.md).

Trigger: the router is 192.168.178.1, and the NAS has no netstat, route or ifconfig, like a default Debian or Ubuntu
installation. The command says that no router answers, although the default gateway got no request. The same applies
to 192.168.7.1, 192.168.68.1, 192.168.86.1 and 192.168.88.1. `--control` uses 192.168.1.1.

Cause (confirmed in the source of portmapper 2.0.6): NatPmpPortMapper.identify and PcpPortMapper.identify ask a fixed
list of addresses, and those in the output of these programs. RouterSession.discoverMappers passes no default gateway.
"""
# Expected failure: expected a mapped port

import os
from pathlib import Path

from away_support import Internet, Site
from gateway_support import Gateway
from network_support import IS_CONTROL, Fixture, run_case
from reports_support import find_mapping_violation

NET_TOOLS = {"netstat", "route", "ifconfig"}


def link_other_programs(output_directory: Path) -> None:
    output_directory.mkdir()
    for directory in map(Path, os.environ["PATH"].split(os.pathsep)):
        for program in directory.iterdir() if directory.is_dir() else []:
            if program.name not in NET_TOOLS and not os.path.lexists(output_directory / program.name):
                (output_directory / program.name).symlink_to(program)


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    home = Site(internet, "house", "192.168.1" if IS_CONTROL else "192.168.178", "203.0.113.30", True)
    gateway = Gateway(home)
    nas = home.start_device("nas")
    nas.process.terminate()
    nas.process.wait()
    link_other_programs(fixture.root / "bin")
    nas.environment["PATH"] = str(fixture.root / "bin")
    nas.start_process()
    violation = find_mapping_violation(internet, nas)
    return violation and f"{violation} (the gateway got {gateway.request_count} requests)"


run_case(find_violation)
