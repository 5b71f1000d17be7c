"""Creates a stopped device with real, sparse files in DIRECTORY/home, for measure.py.

Usage: create_home.py DIRECTORY LAUNCHER [--files N]

Each file needs an inode, but no block. One in 50 has a small copy.
"""

import argparse
import json
import os
import random
import subprocess
import time
from pathlib import Path

FILES_PER_DIRECTORY = 100
FILES_PER_COPY = 50
EXTENSIONS = ["jpg", "jpg", "mp4", "pdf", "txt", "java", "mp3"]


def create_files(volume: Path, file_count: int) -> None:
    generator = random.Random(1)
    for index in range(file_count):
        directory = f"{volume}/{index // 10_000}/album {index // FILES_PER_DIRECTORY}"
        if index % FILES_PER_DIRECTORY == 0:
            os.makedirs(directory)
        descriptor = os.open(f"{directory}/IMG_{index}.{generator.choice(EXTENSIONS)}", os.O_CREAT | os.O_WRONLY)
        os.ftruncate(descriptor, 1 + index // FILES_PER_COPY if index % FILES_PER_COPY < 2 else 100_000 + index)
        modified_s = generator.randrange(1_420_000_000, 1_730_000_000)
        os.utime(descriptor, (modified_s, modified_s))
        os.close(descriptor)


def create_home(directory: Path, launcher: str, file_count: int) -> None:
    home_option = ["--home", str(directory / "home")]

    def run_command(*arguments: str) -> str:
        return subprocess.run([launcher, *arguments, *home_option], check=True, capture_output=True, text=True).stdout

    create_files(directory / "volume", file_count)
    run_command("init", "--name", "nas")
    with subprocess.Popen([launcher, "serve", "--no-discovery", "--listen", "127.0.0.1:0", *home_option]) as process:
        try:
            while not (directory / "home/api.json").exists() and process.poll() is None:
                time.sleep(0.1)
            run_command("volume", "add", str(directory / "volume"), "--name", "files")
            run_command("folder", "create", "/Photos 2019", "--rule", "kind:photo modified:2019")
            while json.loads(run_command("status", "--json"))["scanning"]:
                time.sleep(5)
            time.sleep(90)  # For the comparison of copies, the checkpoint and the image.
        finally:
            process.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("launcher")
    parser.add_argument("--files", type=int, default=3_000_000)
    options = parser.parse_args()
    create_home(options.directory, options.launcher, options.files)
