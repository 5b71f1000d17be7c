"""`relay remove OLD_URL` leaves the URL that has replaced it in use (RTE1, docs/cli.md).

Trigger: the owner replaces a relay's token: `relay add NEW_URL`, then `relay remove OLD_URL`. The two differ only in
the token. `--control` removes the old URL first.

Cause (inferred from the code): RouteSettings.removeRelay matches a URL by the relay's key and ignores its token, so
it deletes the new URL for the whole household, and prints "Removed the relay".
"""
# Expected failure: expected only the new URL in `relay list` after removing the old one

from away_support import Internet, Relay, add_relays
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    relay = Relay(internet, 443)
    nas = internet.home.start_device("nas")
    add_relays([relay], nas)
    new_url = relay.run_cli("relay", "invite", "--address", relay.address).stdout.strip()
    commands = [("add", new_url), ("remove", relay.url)]
    for command in reversed(commands) if IS_CONTROL else commands:
        nas.run_cli("relay", *command, check=False)

    urls = [entry["url"] for entry in nas.call_api("GET", "relays")["relays"]]
    if urls != [new_url]:
        return f"expected only the new URL in `relay list` after removing the old one; got {len(urls)} URLs"
    return None


run_case(find_violation)
