"""On a network drive, a new file that reuses a deleted file's ID must not get its annotations.

Cause: WindowsAttributes.toStatus takes the file ID as unique over time whenever the file system's name is "NTFS".
Samba reports that name by default and returns inode numbers, which ext4 reuses. Wine does the same, so a Wine drive
of the type "network" stands for the share. `--control` keeps the deleted file's inode allocated. The share is
an ext4 image, so that no other process takes that inode. Runs the portable archive under Wine, as WineMachine does;
HOMETREE_WINDOWS_PACKAGES must be set (see .ci/run).

Found by: the independent test of outside specifications, on bf24f69.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from household import Device, run_case, wait_until
from network_support import LoopFileSystem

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
            "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "HOMETREE_CASE_NAMESPACE": "1"}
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
        share = self.drive_c.parent.parent / "share"
        (self.drive_c.parent / "dosdevices/n:").symlink_to(share)
        self.run_program("wine", "reg", "add", "HKLM\\Software\\Wine\\Drives", "/v", "n:", "/d", "network", "/f")
        # Wine reads the drive types when it starts.
        self.kill_process()
        self.run_program("wineserver", "--persistent")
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
                env=self.wine_environment,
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
        share = LoopFileSystem(Path(directory) / "share")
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
            share.unmount_image()


def find_violation():
    with start_windows_device("pc") as pc:
        share = pc.drive_c.parent.parent / "share/files"
        (share / "trip").mkdir(parents=True)
        (share / "taxes").mkdir()
        photo = share / "trip/beach.jpg"
        photo.write_bytes(os.urandom(5000))
        pc.call_api("POST", "volumes", {"path": "N:\\files", "name": "files"})
        pc.rescan_volumes()
        pc.edit_entry("/Devices/pc/files/trip/beach.jpg", add_tags=["kids"])
        pc.rescan_volumes()

        inode = photo.stat().st_ino
        photo.rename(share.parent / "retained") if IS_CONTROL else photo.unlink()
        for index in range(3 if IS_CONTROL else 2000):
            document = share / f"taxes/return-{index}.pdf"
            document.write_bytes(os.urandom(777))
            if document.stat().st_ino == inode:
                break
        if not IS_CONTROL and document.stat().st_ino != inode:
            print(f"cannot run: the file system did not reuse inode {inode}")
            sys.exit(2)
        pc.rescan_volumes()
        if paths := [entry["path"] for entry in pc.call_api("GET", "search", rule="tag:kids")["entries"]]:
            return f"the tag of the deleted trip/beach.jpg is on the unrelated {paths}"


enter_network_namespace()
run_case(find_violation)
