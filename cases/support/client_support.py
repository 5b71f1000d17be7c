"""Helpers that the client and connector cases share."""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

from household import wait_until

IS_CONTROL = "--control" in sys.argv


def require(condition, message):
    """Exits with status 2 if a precondition of the case is false, so that a harness failure is not reported as
    a violation.
    """
    if not condition:
        print(f"precondition failed: {message}")
        sys.exit(2)


def start_cli(device, *arguments, command_prefix=(), **popen_options):
    return subprocess.Popen(
        [*command_prefix, "./hometree", *map(str, arguments), "--home", device.home],
        env=device.environment,
        **popen_options,
    )


def stop_device(device):
    device.process.terminate()
    device.process.wait()


@contextlib.contextmanager
def mount_tree(device, mount_point, command_prefix=()):
    """Runs `hometree mount` on mount_point, and stops it with SIGTERM on exit."""
    with open(device.log_path.with_suffix(".mount.log"), "ab") as log:
        process = start_cli(device, "mount", mount_point, command_prefix=command_prefix, stdout=log, stderr=log)
    try:
        require(wait_until(lambda: os.path.ismount(mount_point), 30), f"{mount_point} was not mounted within 30 s")
        yield mount_point
    finally:
        process.terminate()
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        subprocess.run(["fusermount3", "-uzq", mount_point], check=False, capture_output=True)


def open_content(device, path, headers):
    url = f"{device.api['url'].rstrip('/')}/v1/content?path={path}"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {device.api['token']}", **headers})
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)


def wait_for_ready_pins(device):
    require(
        wait_until(lambda: device.call_api("GET", "pins")["ready"]),
        f"the pins of {device.name} were not ready within 60 s",
    )


def restart_without_program(device, program_name, output_directory):
    """Restarts device with a PATH of output_directory, which gets links to every installed program except
    program_name.
    """
    output_directory.mkdir()
    for directory in map(Path, os.environ["PATH"].split(os.pathsep)):
        for program in directory.iterdir() if directory.is_dir() else []:
            if program.name != program_name and not os.path.lexists(output_directory / program.name):
                (output_directory / program.name).symlink_to(program)
    stop_device(device)
    device.environment["PATH"] = str(output_directory)
    device.start_process()


def create_media_file(path, source, *options):
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, *options, path], check=True)


def enter_mount_namespace():
    """Runs this script again in private user and mount namespaces, so that it can mount a tmpfs."""
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])


@contextlib.contextmanager
def move_state_to_small_disk(device, mount_point):
    """Restarts device with its state directory on a tmpfs of 400 MiB at mount_point."""
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "state-disk", mount_point], check=True)
    try:
        stop_device(device)
        device.home = Path(shutil.move(device.home, mount_point / "home"))
        device.start_process()
        device.call_api("POST", "sync/accept-stale")
        yield
    finally:
        device.kill_process()
        subprocess.run(["umount", mount_point], check=True)


def fill_disk(filler_path):
    with open(filler_path, "ab", 0) as filler:
        try:
            while True:
                filler.write(b"x" * 65_536)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
