"""Every IP address of an advertised host name is dialed (docs/routes.md).

Nothing answers at the first address of the name. `--control` omits that address.
"""

from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    hosts_path = fixture.root / "hosts"
    hosts_path.write_text(("" if IS_CONTROL else "10.77.0.99 nas.example\n") + "10.77.0.2 nas.example\n")
    nas = fixture.create_device("nas", namespace=fixture.create_host("nas", "10.77.0.2"))
    nas.serve_options += ["--advertise", f"nas.example:{nas.peer_port}"]
    nas.run_cli("init", "--name", "nas")
    nas.start_process()
    laptop = fixture.create_device("laptop", namespace=fixture.create_host("laptop", "10.77.0.3"))
    laptop.environment["HOMETREE_JAVA_OPTS"] += f" -Djdk.net.hosts.file={hosts_path}"
    result = laptop.run_cli("join", nas.call_api("POST", "invitations")["code"], "--name", "laptop", check=False)
    return f"join failed: {result.stderr.strip()}" if result.returncode else None


run_case(find_violation)
