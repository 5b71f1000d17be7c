"""One emulated machine of the full-size check: a disk image, a network namespace, cgroups and `check drive`."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from household import wait_until
from network_support import Device, LoopFileSystem, NetworkNamespace, run_command

IMAGE_BYTES = 6 << 30
PEER_PORT = 9000
PHONE_READ_BYTES_PER_S = 200_000_000
COMPUTER_CORE_COUNT = 4


class Link(NamedTuple):
    megabits_per_s: int
    round_trip_ms: float = 0
    jitter_ms: float = 0
    loss_percent: float = 0


def get_current_micros():
    return time.time_ns() // 1000


class Cgroup:
    """A new child of this process's version 1 cgroup of `controller`."""

    def __init__(self, controller, name):
        memberships = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
        parent = next((path for _, controllers, path in memberships if controller in controllers.split(",")), None)
        if parent is None:
            raise RuntimeError(f"the version 1 cgroup controller {controller} is not mounted")
        self.path = Path(f"/sys/fs/cgroup/{controller}{parent}") / f"hometree-full-size-{os.getpid()}-{name}"
        self.path.mkdir()
        self.command_prefix = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', self.path / "cgroup.procs"]

    def list_process_ids(self):
        return [int(line) for line in (self.path / "cgroup.procs").read_text().split()]

    def close(self):
        for directory, _, _ in os.walk(self.path, topdown=False):
            os.rmdir(directory)


class Machine(contextlib.ExitStack):
    """`phone_cpus` is empty for a computer. All processes but a phone's device run on `shared_cpus`."""

    def __init__(self, index, link, phone_cpus, shared_cpus, router, emulator_path, output_directory):
        super().__init__()
        self.index, self.name, self.address = index, f"d{index}", f"10.77.0.{index + 1}"
        self.link, self.router, self.emulator_path = link, router, emulator_path
        self.phone_cpus, self.shared_cpus = phone_cpus, shared_cpus
        self.output_directory = output_directory
        self.directory = output_directory / self.name
        self.mount_directory = output_directory / f"{self.name}-mount"
        self.history_path = output_directory / f"{self.name}.jsonl"
        self.driver = self.emulator = self.namespace = None

    def create_resources(self):
        self.file_system = LoopFileSystem(self.directory, size_bytes=IMAGE_BYTES)
        self.callback(self.file_system.image_path.unlink)
        self.callback(self.file_system.unmount_image)
        self.memory_cgroup = self.enter_context(contextlib.closing(Cgroup("memory", self.name)))
        self.io_cgroup = self.enter_context(contextlib.closing(Cgroup("blkio", self.name)))
        self.callback(self.stop_processes)
        self.mount_directory.mkdir()
        (self.directory / "peer-port").write_text(str(PEER_PORT))
        (self.directory / "serve.log").symlink_to(self.output_directory / f"{self.name}.log")
        self.device = Device(self.output_directory, self.name, self.directory / "home", self.connect_network())
        self.callback(self.device.kill_process)
        self.device.serve_options += ["--advertise", f"{self.address}:{PEER_PORT}"]

    def connect_network(self):
        self.namespace = NetworkNamespace()
        self.emulator = subprocess.Popen(
            [self.emulator_path, self.namespace.path, "eth0", self.router.path, self.name, *map(str, self.link)],
            stdout=subprocess.PIPE,
        )
        if not self.emulator.stdout.readline():
            raise RuntimeError(f"the link emulator of {self.name} did not start")
        self.namespace.run_ip(f"address add {self.address}/24 dev eth0", "link set eth0 up txqueuelen 5000")
        self.router.run_ip(f"link set {self.name} up txqueuelen 5000", f"route add {self.address} dev {self.name}")
        return self.namespace

    def start_driver(self, arguments):
        if not self.namespace:
            self.device.namespace = self.connect_network()
        environment = dict(os.environ, XDG_STATE_HOME=str(self.directory / "state"))
        core_count = len(self.phone_cpus) or COMPUTER_CORE_COUNT
        environment["HOMETREE_JAVA_OPTS"] = (
            f"-Xmx2g -XX:ActiveProcessorCount={core_count} {environment.get('HOMETREE_JAVA_OPTS', '')}"
        )
        if self.phone_cpus:
            arguments = [*arguments, "--phone-cpus", format_cpus(self.phone_cpus)]
            disk = self.directory.stat().st_dev
            (self.io_cgroup.path / "blkio.throttle.read_bps_device").write_text(
                f"{os.major(disk)}:{os.minor(disk)} {PHONE_READ_BYTES_PER_S}"
            )
        with open(self.output_directory / f"{self.name}-driver.log", "ab") as log:
            self.driver = subprocess.Popen(
                [
                    *self.memory_cgroup.command_prefix,
                    *self.io_cgroup.command_prefix,
                    *self.namespace.command_prefix,
                    *("taskset", "--cpu-list", format_cpus(self.shared_cpus)),
                    *("./hometree", "check", "drive", "--enforce-phone-memory", "--index", str(self.index)),
                    *("--directory", self.directory, "--history", self.history_path),
                    *("--advertise", f"{self.address}:{PEER_PORT}", "--mount", self.mount_directory),
                    *arguments,
                ],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send_signal(self, signal_number):
        """Signals the link emulator first, so that no peer sees a connection close."""
        if self.emulator:
            self.emulator.send_signal(signal_number)
        if self.driver:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.driver.pid, signal_number)

    def cut_power(self):
        self.emulator.kill()
        self.emulator.wait()
        self.send_signal(signal.SIGKILL)
        self.file_system.drop_unsynced_writes()
        self.stop_processes()
        self.file_system.unmount_image()
        self.file_system.mount_image()

    def stop_processes(self):
        """Also discards the network namespace, so that its sockets do not outlive a power loss."""
        self.send_signal(signal.SIGKILL)
        for process in filter(None, (self.emulator, self.driver)):
            process.wait()
        if f" {self.mount_directory} " in Path("/proc/self/mounts").read_text():
            subprocess.run(["umount", "--lazy", self.mount_directory], capture_output=True)
        if not wait_until(lambda: not self.io_cgroup.list_process_ids()):
            raise RuntimeError(f"{self.name} still has the processes {self.io_cgroup.list_process_ids()} after 60 s")
        if self.namespace:
            self.namespace.close()
        self.driver = self.emulator = self.namespace = None

    def has_event(self, text):
        return self.history_path.exists() and text.encode() in self.history_path.read_bytes()

    def sync_disk(self):
        run_command("sync", "--file-system", self.directory)


def format_cpus(cpus):
    return ",".join(map(str, cpus))
