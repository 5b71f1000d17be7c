"""Fault injection for the network, clock and power-loss cases. Each fault affects only resources that this module
created.

Wrong clocks need Debian's libfaketime. Loop file systems and network namespaces need root, e2fsprogs or xfsprogs,
and iproute2.
"""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import functools
import glob
import http.client
import json
import os
import random
import resource
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

import household
from household import wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
PEER_PORTS = range(9000, 9100)
FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_FLAG_NOLOGFLUSH = 2
CLONE_NEWNET = 0x40000000
CLONE_NEWNS = 0x00020000


def run_command(*arguments, **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def find_free_port():
    for port in random.sample(PEER_PORTS, len(PEER_PORTS)):
        # An abstract Unix socket reserves the port among concurrent cases, also while its device is stopped.
        reservation = socket.socket(socket.AF_UNIX)
        with socket.socket() as probe, contextlib.suppress(OSError):
            reservation.bind(f"\0hometree-network-case-{port}")
            probe.bind(("127.0.0.1", port))
            reservation.detach()
            return port
        reservation.close()
    raise RuntimeError(f"no free port in {PEER_PORTS}")


@functools.cache
def enter_private_mount_namespace():
    """Keeps later mounts out of other programs' mount namespaces. Devices that started earlier do not see those
    mounts.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_command("mount", "--make-rslave", "/")


class LoopFileSystem:
    """An ext4 or xfs file system in a sparse image file, mounted at `mount_point`."""

    def __init__(self, mount_point, file_system_type="ext4", size_bytes=1 << 30):
        enter_private_mount_namespace()
        self.mount_point, self.image_path = mount_point, mount_point.with_suffix(".img")
        with open(self.image_path, "xb") as image:
            image.truncate(size_bytes)
        run_command(f"mkfs.{file_system_type}", "-q", self.image_path)
        mount_point.mkdir()
        self.mount_image()

    def mount_image(self):
        run_command("mount", "-o", "loop", self.image_path, self.mount_point)
        self.is_mounted = True

    def unmount_image(self):
        def try_unmount():
            return subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0

        if self.is_mounted and not wait_until(try_unmount, 30):
            raise RuntimeError(f"cannot unmount {self.mount_point} within 30 s")
        self.is_mounted = False
        # While the loop device is attached, mount would reuse its superblock, which may be shut down.
        if not wait_until(lambda: not run_command("losetup", "--associated", self.image_path), 30):
            raise RuntimeError(f"the loop device of {self.image_path} is still attached after 30 s")

    def drop_unsynced_writes(self):
        """Shuts the file system down without flushing its journal or page cache. Refuses any other backing file."""
        descriptor = os.open(self.mount_point, os.O_RDONLY | os.O_DIRECTORY)
        try:
            device_number = os.fstat(descriptor).st_dev
            backing_file = Path(f"/sys/dev/block/{os.major(device_number)}:{os.minor(device_number)}/loop/backing_file")
            if not backing_file.exists() or not os.path.samefile(backing_file.read_text().strip(), self.image_path):
                raise RuntimeError(f"{self.mount_point} is not a mount of {self.image_path}")
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_FLAG_NOLOGFLUSH))
        finally:
            os.close(descriptor)


def simulate_power_loss(file_systems, devices=()):
    """Freezes `devices`, drops the unsynced writes of `file_systems`, kills `devices` and remounts. The caller
    restarts them.
    """
    for device in devices:
        if device.process and device.process.poll() is None:
            device.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, device.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    for file_system in file_systems:
        file_system.drop_unsynced_writes()
    for device in devices:
        device.kill_process()
    for file_system in file_systems:
        file_system.unmount_image()
        file_system.mount_image()


class NetworkNamespace:
    """An anonymous network namespace without any route to the host. It ends with its last process."""

    def __init__(self):
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        if not self.holder.stdout.readline():
            raise RuntimeError("unshare --net failed")
        self.path = f"/proc/{self.holder.pid}/ns/net"
        self.command_prefix = ["nsenter", f"--net={self.path}"]
        self.run_ip("link set lo up")

    def run_ip(self, *commands):
        return run_command(*self.command_prefix, "ip", "-batch", "-", input="\n".join(commands))

    def replace_address(self, address):
        self.run_ip("address flush dev eth0", f"address add {address}/24 dev eth0", "route replace default dev eth0")

    def set_firewall(self, ruleset=""):
        run_command(*self.command_prefix, "nft", "-f", "-", input="flush ruleset\n" + ruleset + "\n")

    def create_socket(self, *arguments):
        def create_in_namespace():
            with open(self.path) as namespace:
                if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
                    raise OSError(ctypes.get_errno(), f"setns({self.path}) failed")
            return socket.socket(*arguments)

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            return executor.submit(create_in_namespace).result()

    def close(self):
        self.holder.kill()
        self.holder.wait()


class Device(household.Device):
    """A device with an optional wall-clock offset, network namespace and state directory."""

    def __init__(self, root, name, home=None, namespace=None, has_discovery=False, heap_size="384m"):
        super().__init__(root, name, heap_size)
        self.home, self.namespace = home or self.home, namespace
        self.clock_path = root / f"{name}.faketime"
        self.environment["HOMETREE_JAVA_OPTS"] += " -XX:ActiveProcessorCount=2"
        self.command_prefix = namespace.command_prefix if namespace else []
        self.peer_port = PEER_PORTS[0] if namespace else find_free_port()
        self.serve_options = [] if namespace and has_discovery else ["--no-discovery"]

    def set_clock_offset(self, offset_s):
        """Sets the wall clock of this device's processes. A running process follows only if this was called
        before its start.
        """
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not libraries:
            raise RuntimeError("libfaketimeMT.so.1 is missing: apt-get install libfaketime")
        temporary_path = self.clock_path.with_suffix(".tmp")
        temporary_path.write_text(f"{int(offset_s):+d}\n")
        temporary_path.replace(self.clock_path)
        self.environment.update(
            LD_PRELOAD=libraries[0],
            FAKETIME_TIMESTAMP_FILE=str(self.clock_path),
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            FAKETIME_DISABLE_SHM="1",
            NO_FAKE_STAT="1",
        )
        if self.process and self.process.poll() is None:
            time.sleep(2.5)  # Exceeds FAKETIME_CACHE_DURATION.

    def run_cli(self, *arguments, check=True):
        result = subprocess.run(
            [*self.command_prefix, "./hometree", *arguments, "--home", self.home],
            env=self.environment,
            capture_output=True,
            text=True,
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{self.name}: {arguments[0]} exited with status {result.returncode}: {result.stderr.strip()}"
            )
        return result

    def start_process(self):
        api_path = self.home / "api.json"
        api_path.unlink(missing_ok=True)
        listen_address = f"{'' if self.namespace else '127.0.0.1'}:{self.peer_port}"
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [
                    *self.command_prefix,
                    "./hometree",
                    "serve",
                    "--home",
                    self.home,
                    "--listen",
                    listen_address,
                    *self.serve_options,
                ],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: api_path.exists() or self.process.poll() is not None, 120)
        if not api_path.exists():
            raise RuntimeError(f"{self.name} did not start: {self.log_path.read_text()[-500:]}")
        self.api = json.loads(api_path.read_text())

    def open_api_socket(self, timeout_s=120):
        url = urllib.parse.urlsplit(self.api["url"])
        api_socket = self.namespace.create_socket() if self.namespace else socket.socket()
        api_socket.settimeout(timeout_s)
        try:
            api_socket.connect((url.hostname, url.port))
        except OSError:
            api_socket.close()
            raise
        return api_socket

    def open_api_connection(self, timeout_s=120):
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.api["url"]).netloc, timeout=timeout_s)
        connection.auto_open = False
        connection.sock = self.open_api_socket(timeout_s)
        return connection

    def send_request(self, method, route, body=None, timeout_s=120, connection=None, **query):
        with (
            contextlib.nullcontext(connection)
            if connection
            else contextlib.closing(self.open_api_connection(timeout_s)) as active_connection
        ):
            active_connection.request(
                method,
                f"/v1/{route}?{urllib.parse.urlencode(query, quote_via=urllib.parse.quote)}",
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {self.api['token']}"},
            )
            response = active_connection.getresponse()
            self.session_token, self.response_headers = response.getheader("Hometree-Session"), response.headers
            return response.status, response.read()

    def get_status(self):
        return self.call_api("GET", "status")

    def list_connected_peers(self):
        return sorted(peer["name"] for peer in self.get_status()["peers"] if peer["connected"])

    def list_names(self, path):
        return [entry["name"] for entry in self.call_api("GET", "list", path=path, limit=10000)["entries"]]

    @contextlib.contextmanager
    def exhaust_file_descriptors(self):
        """Lowers the soft RLIMIT_NOFILE of this device's process, so that each new descriptor fails with EMFILE."""
        limits = resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            yield
        finally:
            if self.process.poll() is None:
                resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE, limits)


class Fixture(contextlib.ExitStack):
    """Owns a temporary directory and the devices, mounts and namespaces in it."""

    def __enter__(self):
        super().__enter__()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.root = Path(self.enter_context(tempfile.TemporaryDirectory())).resolve()
        self.switch = None
        return self

    def create_file_system(self, name, file_system_type="ext4", **options):
        file_system = LoopFileSystem(self.root / name, file_system_type, **options)
        self.callback(file_system.unmount_image)
        return file_system

    def create_host(self, name, address):
        """Returns a namespace whose eth0 has `address` and is attached to the fixture's bridge through the port
        `name`.
        """
        if not self.switch:
            self.switch = self.enter_context(contextlib.closing(NetworkNamespace()))
            self.switch.run_ip("link add bridge0 type bridge mcast_snooping 0", "link set bridge0 up")
        host = self.enter_context(contextlib.closing(NetworkNamespace()))
        self.switch.run_ip(
            f"link add name {name} type veth peer name eth0 netns {host.holder.pid}",
            f"link set dev {name} master bridge0 up",
        )
        host.run_ip(f"address add {address}/24 dev eth0", "link set eth0 up", "route add default dev eth0")
        return host

    def create_device(self, name, **options):
        device = Device(self.root, name, **options)
        self.callback(device.kill_process)
        return device

    def start_device(self, name, inviter=None, clock_offset_s=None, **options):
        device = self.create_device(name, **options)
        if clock_offset_s is not None:
            device.set_clock_offset(clock_offset_s)
        device.run_cli(
            *(["join", inviter.call_api("POST", "invitations")["code"]] if inviter else ["init"]), "--name", name
        )
        device.start_process()
        if inviter:
            wait_for_convergence(inviter, device)
        return device


def run_case(find_violation):
    """Exits with 1 for a violation, 0 for none, and 2 if the case itself failed."""
    try:
        with Fixture() as fixture:
            violation = find_violation(fixture)
    except Exception as error:
        traceback.print_exc()
        print(f"harness error: {error}")
        sys.exit(2)
    print(violation or "no violation")
    sys.exit(1 if violation else 0)
