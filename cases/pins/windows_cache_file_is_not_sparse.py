"""The cache keeps to its size, also on Windows.

Cause: ChunkFile uses a RandomAccessFile, and setPermissions writes 2 bytes after the end of the content. NTFS
allocates that whole length unless FSCTL_SET_SPARSE was sent, and ContentCache counts only stored chunks. Wine
stores files on the host's sparse file system, so this case checks the file's length and Wine's trace of that
control code. `--control` reads a file of 1 MB instead of 40 GB. Runs the portable archive under Wine, as
WineMachine does; HOMETREE_WINDOWS_PACKAGES must be set (see .ci/run).

Found by: the independent test of outside specifications, on bf24f69.
"""


import contextlib
import http.client
import json
import os
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from household import Device, run_case, start_household, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
CLASS_VERSION_OFFSET = 7
JAVA_24_CLASS_VERSION = 68
JAVA_OPTIONS = (
    "-Xmx256m -XX:TieredStopAtLevel=1 -XX:+IgnoreUnrecognizedVMOptions -XX:+UnlockDiagnosticVMOptions"
    " -XX:-BytecodeVerificationRemote -XX:-PrintWarnings -Djava.net.preferIPv4Stack=true"
    " -Djava.security.properties=C:\\java.security"
)


def enter_network_namespace():
    """Executes this script again in a network namespace that has only loopback."""
    if "HOMETREE_WINDOWS_PACKAGES" not in os.environ:
        print("cannot run: HOMETREE_WINDOWS_PACKAGES is not set (see .ci/run)")
        sys.exit(2)
    if "HOMETREE_CASE_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HOMETREE_CASE_NAMESPACE": "1"}
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class WindowsDevice(Device):
    def __init__(self, root, name):
        super().__init__(root, name, "256m")
        self.drive_c = root / "prefix/drive_c"
        self.home = self.drive_c / "state"
        packages = "Z:" + os.environ["HOMETREE_WINDOWS_PACKAGES"].replace("/", "\\")
        self.wine_environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(root),
            "TMPDIR": str(root),
            "USER": "jo",
            "LC_ALL": "C.UTF-8",
            "WINEPREFIX": str(root / "prefix"),
            "WINEDEBUG": "-all",
            "WINEPATH": "C:\\hometree\\bin",
            "WINEDLLOVERRIDES": "mscoree,mshtml,winemenubuilder.exe=;msvcp140=n",
            "JAVA_HOME": packages + "\\Library\\lib\\jvm",
            "HOMETREE_JAVA_OPTS": JAVA_OPTIONS,
            "HOMETREE_HOME": "C:\\state",
        }

    def run_program(self, *command, check=True):
        # Output goes to a file, because Wine's background processes would keep a pipe open.
        with tempfile.TemporaryFile() as output:
            result = subprocess.run(
                command,
                env=self.wine_environment,
                cwd=self.drive_c,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                timeout=180,
            )
            output.seek(0)
            result.stdout = output.read().decode(errors="replace")
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stdout[-500:]}")
        return result

    def install_product(self):
        self.drive_c.mkdir(parents=True)
        self.run_program("wineserver", "--persistent")
        self.run_program("wine", "wineboot", "--init")
        self.run_program("wine", "winecfg", "-v", "win10")
        subprocess.run(["scripts/assemble-portable", self.drive_c / "hometree"], check=True)
        jar_path = self.drive_c / "hometree/lib/app/hometree.jar"
        with zipfile.ZipFile(jar_path) as jar:
            members = {name: bytearray(jar.read(name)) for name in jar.namelist()}
        with zipfile.ZipFile(jar_path, "w") as jar:
            for name, content in members.items():
                if name.endswith(".class"):
                    content[CLASS_VERSION_OFFSET] = JAVA_24_CLASS_VERSION
                jar.writestr(name, bytes(content))
        (self.drive_c / "java.security").write_text("security.provider.1=SunMSCAPI\nsecurity.provider.12=SUN\n")

    def run_cli(self, *arguments, check=True):
        return self.run_program("wine", "cmd", "/c", "hometree.cmd", *arguments, check=check)

    def start_process(self):
        api_path = self.home / "api.json"
        api_path.unlink(missing_ok=True)
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                ["wine", "cmd", "/c", "hometree.cmd", "serve", "--listen", "127.0.0.1:0", "--no-discovery"],
                env={**self.wine_environment, "WINEDEBUG": "-all,trace+file"},
                cwd=self.drive_c,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: api_path.exists() or self.process.poll() is not None, timeout_s=120)
        self.api = json.loads(api_path.read_text())

    def kill_process(self):
        """Terminates the processes of this device's WINEPREFIX."""
        self.run_program("wineserver", "--kill", check=False)
        self.run_program("wineserver", "--wait", check=False)
        super().kill_process()


@contextlib.contextmanager
def start_windows_device(name, inviter=None):
    with tempfile.TemporaryDirectory() as directory:
        device = WindowsDevice(Path(directory), name)
        try:
            device.install_product()
            command = ["join", inviter.call_api("POST", "invitations")["code"]] if inviter else ["init"]
            device.run_cli(*command, "--name", name)
            device.start_process()
            wait_until(lambda: device.call_api("GET", "status")["state"] == "ready")
            yield device
        finally:
            device.kill_process()


def find_violation():
    with start_household("nas") as (root, nas), start_windows_device("pc", nas) as pc:
        (root / "videos").mkdir()
        with open(root / "videos/film.bin", "wb") as film:
            film.write(os.urandom(100_000))
            film.truncate(1_000_000 if IS_CONTROL else 40_000_000_000)
        nas.add_volume(root / "videos")
        wait_for_convergence(nas, pc)
        with contextlib.closing(
            http.client.HTTPConnection(pc.api["url"].removeprefix("http://"), timeout=60)
        ) as connection:
            connection.request(
                "GET",
                "/v1/content?path=/Devices/nas/videos/film.bin",
                headers={"Authorization": f"Bearer {pc.api['token']}", "Range": "bytes=0-999"},
            )
            if len(connection.getresponse().read()) != 1000:
                raise RuntimeError("the request for bytes 0-999 did not return 1000 bytes")
        cache = pc.call_api("GET", "cache")
        total_length = sum(path.stat().st_size for path in (pc.home / "cache").rglob("*") if path.is_file())
        trace = pc.log_path.read_text(errors="replace")
        if total_length > cache["size"] and "FSCTL_SET_SPARSE" not in trace and "0x000900c4" not in trace:
            return (
                f"reading 1000 bytes made a cache file of {total_length} bytes without FSCTL_SET_SPARSE;"
                f" used_bytes={cache['used_bytes']}, size={cache['size']}"
            )


enter_network_namespace()
run_case(find_violation)
