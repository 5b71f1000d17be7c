"""Versions are never spliced.

rclone requests ranges by path and without a validator. A proxy breaks its download, or delays one of its parallel
ranges, while another file takes the path. AbortedTransfers must compare the request targets, not only the file IDs, and
remember finished ranges. --control leaves the file alone.

Found by: the independent test of reads and copies.
"""

import contextlib
import http.client
import http.server
import itertools
import subprocess
import threading
import urllib.parse

from client_support import IS_CONTROL, require
from household import run_case, start_household, wait_until

FILE_BYTES = 16 << 20
PREFIX_BYTES = 1000
STREAM_COUNT = 4


def recreate_file(device, path, other_path):
    path.unlink()
    device.rescan_volumes()
    path.write_bytes(other_path.read_bytes())


def rename_over_file(device, path, other_path):
    other_path.rename(path)


def swap_names(device, path, other_path):
    temporary_path = path.rename(path.with_suffix(".swap"))
    other_path.rename(path)
    temporary_path.rename(other_path)


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def forward_request(self):
        proxy = self.server
        position = int(self.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")[0])
        is_faulty = self.command == "GET" and position == proxy.fault_position and not proxy.has_injected_fault
        if is_faulty:
            proxy.has_injected_fault = True
            wait_until(lambda: len(proxy.finished_positions) >= proxy.stream_count - 1)
        if is_faulty and proxy.fault == "delay":
            proxy.replace_file()
        with contextlib.closing(http.client.HTTPConnection(proxy.upstream)) as connection:
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection.request(self.command, self.path, request_body, {**self.headers, "Host": proxy.upstream})
            response = connection.getresponse()
            body = response.read(PREFIX_BYTES if is_faulty and proxy.fault == "break" else None)
        if is_faulty and proxy.fault == "break":
            proxy.replace_file()
        with contextlib.suppress(ConnectionError):
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)
        if self.command == "GET":
            proxy.finished_positions.add(position)

    do_GET = do_PROPFIND = forward_request


def copy_with_fault(
    device, directory, replace_file, file_bytes, stream_count, fault, fault_position, ignores_times=True
):
    """Returns the byte values in rclone's copy of a new file in directory."""
    directory.mkdir()
    path, other_path, output_path = directory / "film.bin", directory / "other.bin", directory.parents[1] / "copy.bin"
    path.write_bytes(b"a" * file_bytes)
    other_path.write_bytes(b"b" * file_bytes)
    output_path.unlink(missing_ok=True)
    device.rescan_volumes()
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        proxy.upstream = urllib.parse.urlsplit(device.api["url"]).netloc
        proxy.stream_count, proxy.fault, proxy.fault_position = stream_count, fault, fault_position
        proxy.has_injected_fault, proxy.finished_positions = False, set()
        proxy.replace_file = lambda: IS_CONTROL or (replace_file(device, path, other_path), device.rescan_volumes())
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        command = [
            "rclone",
            "copyto",
            f":webdav:Devices/nas/media/{directory.name}/film.bin",
            output_path,
            "--config=/dev/null",
            # Otherwise rclone 1.60 keeps the file of any failed attempt that has written the last range.
            f"--ignore-times={ignores_times}",
            f"--webdav-url=http://127.0.0.1:{proxy.server_port}/dav/",
            f"--webdav-bearer-token={device.api['token']}",
            "--multi-thread-cutoff=1M",
            f"--multi-thread-streams={stream_count}",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        proxy.shutdown()
    require(proxy.has_injected_fault, f"rclone requested no range at position {fault_position}")
    require(result.returncode == 0, f"rclone exited with status {result.returncode}: {result.stderr}")
    return set(output_path.read_bytes()[:: PREFIX_BYTES // 2])


def find_violation():
    downloads = [
        (FILE_BYTES, 0, "break", 0),
        # The whole response fits into the socket buffers.
        (2 * PREFIX_BYTES, 0, "break", 0),
        (FILE_BYTES, STREAM_COUNT, "break", FILE_BYTES // 2),
        (FILE_BYTES, STREAM_COUNT, "delay", 0),
        (FILE_BYTES, STREAM_COUNT, "delay", FILE_BYTES // 2),
    ]
    scenarios = itertools.product([recreate_file, rename_over_file, swap_names], downloads)
    with start_household("nas") as (root, nas):
        nas.add_volume(root / "media")
        spliced = [
            f"{replace_file.__name__}{download}"
            for index, (replace_file, download) in enumerate(scenarios)
            if len(copy_with_fault(nas, root / "media" / str(index), replace_file, *download)) > 1
        ]
        return spliced and f"rclone's copy has bytes of two files in {len(spliced)} scenarios: {spliced}"


if __name__ == "__main__":
    run_case(find_violation)
