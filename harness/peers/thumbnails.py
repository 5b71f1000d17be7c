#!/usr/bin/env python3
"""Times one screen of thumbnails on 2 cores: each launcher in a new process, uncached and cached, then libvips.

With TMPDIR on tmpfs, the owner confirms each cached one, as it does on Windows and macOS.
"""
import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import require_equal, wait_until

BROWSER_CONNECTION_COUNT = 6


def measure_seconds(function, items, concurrency):
    start = time.monotonic()
    with ThreadPoolExecutor(concurrency) as pool:
        list(pool.map(function, items))
    return round(time.monotonic() - start, 2)


def measure_hometree(launcher, taskset, photos, directory):
    home = ["--home", directory / "home"]
    volume = directory / "photos"
    volume.mkdir()
    for photo in photos:
        (volume / photo.name).write_bytes(photo.read_bytes())
    os.sync()
    subprocess.run([launcher, "init", "--name", "owner", *home], check=True, capture_output=True)
    command = [*taskset, launcher, "serve", "--no-discovery", "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0", *home]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            wait_until((directory / "home/api.json").exists)
            api = json.loads((directory / "home/api.json").read_text())
            for arguments in (["add", volume, "--name", "photos"], ["rescan"]):
                subprocess.run([launcher, "volume", *arguments, *home], check=True, capture_output=True)

            def fetch_thumbnail(photo):
                url = f"{api['url']}/v1/thumbnail?path=/Devices/owner/photos/{urllib.parse.quote(photo.name)}"
                request = urllib.request.Request(url, headers={"Authorization": "Bearer " + api["token"]})
                with urllib.request.urlopen(request) as response:
                    require_equal("JPEG signature", b"\xff\xd8", response.read()[:2])

            return [measure_seconds(fetch_thumbnail, photos, BROWSER_CONNECTION_COUNT) for _ in ("uncached", "cached")]
        finally:
            server.terminate()


def measure_libvips(taskset, photos, directory):
    def render_photos(batch):
        subprocess.run([*taskset, "vipsthumbnail", *batch, "--size", "320", "-o", directory / "%s.jpg"], check=True)

    return measure_seconds(render_photos, [photos[0::2], photos[1::2]], 2)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photo_directory", type=Path)
    parser.add_argument("launchers", nargs="+")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    photos = sorted(options.photo_directory.iterdir())
    taskset = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))]
    for _ in range(options.runs):
        seconds = {}
        for launcher in options.launchers:
            with tempfile.TemporaryDirectory() as directory:
                seconds[launcher] = measure_hometree(launcher, taskset, photos, Path(directory))
        with tempfile.TemporaryDirectory() as directory:
            seconds["libvips"] = measure_libvips(taskset, photos, Path(directory))
        print(json.dumps(seconds), flush=True)


if __name__ == "__main__":
    main()
