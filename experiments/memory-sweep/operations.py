"""The requests and commands of the sweep, each with its largest input."""

from pathlib import Path

from household import Device
from large_household import FLAT_PATH

FILE_PATH = f"{FLAT_PATH}/scan 7.pdf"
READS = f"""
    /v1/status /metrics /v1/volumes /v1/devices /v1/pins /v1/cache /v1/clutter /v1/backups /v1/remote /v1/relays
    /v1/lan /v1/recovery-key /v1/uploads/directories /v1/offline/session /v1/folders/deleted
    /v1/list?path=/ /v1/list?path=/Days /v1/list?path=/Photos&sort=taken&months=true&annotations=true
    /v1/list?path=/Photos&limit=10000&offset=500000 /v1/list?path={FLAT_PATH}&limit=10000&directories_first=true
    /v1/search?rule=name:*1*&sort=size&limit=10000 /v1/search?rule=show:directories&directories_first=true
    /v1/search?rule=copies:1 /v1/disk-paths?rule=ext:pdf&limit=10000
    /v1/du?path=/Devices /v1/du?path=/ /v1/du?path=/Days /v1/du?path={FLAT_PATH}&limit=10000
    /v1/duplicates?limit=1000 /v1/duplicates?rule=kind:photo
    /v1/missing /v1/missing?suggestions=true&limit=10000 /v1/conflicts?limit=10000 /v1/backups/lost?limit=10000
    /v1/archive/summary?path=/Photos /v1/archive?path=/Photos /v1/archive/summary?rule=kind:photo /v1/bundle?all=true
"""
FILE_READS = ["stat", "content", "digest", "whereis", "component", "thumbnail", "versions"]


def list_requests(device: Device) -> list[tuple[str, str, object]]:
    """Returns the method, target and JSON body of each request."""
    ids = [entry["id"] for entry in device.call_api("GET", "list", path=FLAT_PATH, limit=10_000)["entries"]]
    return [
        *(("GET", target, None) for target in READS.split()),
        *(("GET", f"/v1/{route}?path={FILE_PATH}", None) for route in FILE_READS),
        *(("PROPFIND", f"/dav{path}", None) for path in ("/Photos", "/Days", FLAT_PATH)),
        ("POST", f"/v1/digest?path={FILE_PATH}", None),
        ("POST", "/v1/offline/delta", {"parts": []}),
        ("POST", "/v1/edits", {"edits": [{"id": each, "add_tags": ["sweep"]} for each in ids]}),
        ("PUT", "/v1/folders?path=/Album", {"rule": "name:*2*", "group_by": ["year", "month"]}),
        ("POST", "/v1/folders/link", {"folder": "/Album", "ids": ids}),
        ("POST", "/v1/folders/unlink", {"folder": "/Album", "ids": ids}),
        ("DELETE", "/v1/folders?path=/Album", None),
        ("PUT", "/v1/clutter?pattern=*.tmp", None),
        ("PUT", "/v1/pins?path=/Photos", None),
        ("DELETE", "/v1/pins?path=/Photos", None),
        ("POST", "/v1/verify", None),
    ]


def list_commands(directory: Path) -> list[list[str]]:
    return [
        ["status"],
        ["ls", "-l", "/Photos"],
        ["ls", "-R", "/Devices"],
        ["tree", "/Photos"],
        ["tree", "--json", "/Devices"],
        ["find", "--json", "size:>0"],
        ["du", "/"],
        ["duplicates"],
        ["whereis", FILE_PATH],
        ["missing"],
        ["missing", "attach", "--suggested", "--dry-run", "--json"],
        ["conflicts"],
        ["backup", "lost", "--json"],
        ["folder", "restore"],
        ["get", "/Photos", str(directory / "photos")],
        ["bundle", "export", "--all", str(directory / "bundle")],
    ]
