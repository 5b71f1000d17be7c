"""Follows the commands of docs/guides/phones.md, and uses each printed password as a WebDAV client does.

Left out: the steps on iOS and Android, and the page, which cases/phone covers. The listener is on loopback.
--control changes nothing.
"""

import re

from backups_support import write_files
from guide_support import Guide, assert_contains, assert_equal, run_guide_case
from network_support import Fixture
from phone_support import find_free_port, send_lan_request

MEDIA = "/Devices/nas/media"


def follow_guide(fixture: Fixture) -> None:
    guide, port, nas = Guide("phones"), find_free_port(), fixture.start_device("nas")
    write_files(fixture.root / "media", {"cartoon.mp4": "cartoon", "song.mp3": "a song", "letter.txt": "private"})
    nas.add_volume(fixture.root / "media")
    for path, rule in ("/Cartoons", "ext:mp4"), ("/Music", "ext:mp3"):
        nas.call_api("PUT", "folders", {"rule": rule}, path=path)

    def pair_client(command: str) -> str:
        output = guide.run_step(nas, command)
        assert_contains(output, "█", "Fingerprint:", f"https://nas.lan:{port}/")
        return re.search(r"Password:\s+(\S+)", output)[1]

    def read_statuses(token: str) -> list[int]:
        """Returns the statuses of reading a cartoon, a song and the letter, and of an edit."""
        targets = "/dav/Cartoons/cartoon.mp4", "/dav/Music/song.mp3", f"/dav{MEDIA}/letter.txt"
        edit = {"id": nas.stat_path(f"{MEDIA}/song.mp3")["id"], "add_tags": ["liked"]}
        return [
            *(send_lan_request(port, token, "GET", target)[0] for target in targets),
            send_lan_request(port, token, "POST", "/v1/edits", {"edits": [edit]})[0],
        ]

    assert_equal("phone access before it is enabled", nas.call_api("GET", "lan")["enabled"], False)
    guide.run_step(nas, "hometree lan enable --name nas.lan", extra_arguments=["--listen", f"127.0.0.1:{port}"])
    phone = pair_client('hometree lan pair "Anna\'s phone"')
    tablet = pair_client("hometree lan pair Tablet --folder /Cartoons --folder /Music --read-only")
    assert_equal("the phone's statuses", read_statuses(phone), [200] * 4)
    assert_equal("the tablet's statuses", read_statuses(tablet), [200, 200, 404, 403])
    assert_contains(guide.run_step(nas, "hometree lan status"), "Anna's phone", "Tablet", "/Cartoons", "/Music")
    guide.run_step(nas, "hometree lan revoke Tablet")
    assert_equal("the revoked tablet's statuses", read_statuses(tablet), [401] * 4)
    assert_equal("the phone's statuses after that", read_statuses(phone), [200] * 4)


run_guide_case(follow_guide)
