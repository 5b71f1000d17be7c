"""Upgrading a running household, one device at a time, loses and revives nothing.

From the project's root:
PYTHONPATH=cases/support python3 experiments/upgrade/upgrade_household.py OLD_LAUNCHER [--control]

Trigger: OLD_LAUNCHER (0.3.0 or later) creates a NAS, a desktop and a laptop with files, copies, conflicts, albums,
deletions, pins, a portable drive and a phone, and if it can, with uploads and a backup. The laptop leaves with the
drive and edits offline, and the phone queues edits.
The NAS, the desktop and the returning laptop then restart on ./hometree in turn, with edits between the steps.
--control restarts them on OLD_LAUNCHER. --kill ends each old process with SIGKILL instead of SIGTERM.
"""

import argparse
import contextlib
import datetime
import random
import re
import shutil
import time

from core_support import link_files, pause_sync
from household import wait_for_convergence, wait_until
from network_support import run_command
from operator_support import Household, run_case
from phone_support import ENTER_KEY, Phone, enable_lan_listener, require_condition, send_lan_request, write_files

PHOTOS, DOCS, WORK, TRAVEL = "/Devices/nas/photos", "/Devices/desktop/docs", "/Devices/laptop/work", "/Devices/travel"
COMPARED_MEMBERS = ("id", "type", "size", "modified", "attributes", "tags", "links", "conflicts", "rule", "group_by")
QUIET_PERIOD_S = 3
VAULT = "/Devices/nas/vault"
IS_CACHED_SCRIPT = """
const names = await caches.keys();
const responses = await Promise.all(names.map((cacheName) => caches.match(arguments[0], { cacheName })));
return (await Promise.all(responses.map((response) => response?.text()))).includes(arguments[1]);
"""
READ_STORE_SCRIPT = """
const waitFor = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
if (!(await indexedDB.databases()).some(({ name }) => name === "hometree")) return [];
const database = await waitFor(indexedDB.open("hometree"));
const request = database.transaction(arguments[0]).objectStore(arguments[0]).getAll(arguments[1] ?? undefined);
return waitFor(request).finally(() => database.close());
"""


class UpgradedPhone(Phone):
    def read_store(self, name, key=None):
        """Uses no module of the page, whose names differ between versions. It creates no database."""
        return self.run_script(READ_STORE_SCRIPT, name, key)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_launcher")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--kill", action="store_true")
    return parser.parse_args()


def read_tree(device, path=""):
    """Returns the COMPARED_MEMBERS of every entry below `path`, by path."""
    tree = {}
    for entry in device.list_entries(path=path or "/"):
        child_path = f"{path}/{entry['name']}"
        details = device.stat_path(child_path)
        tree[child_path] = {member: details.get(member) for member in COMPARED_MEMBERS}
        if entry["type"] == "directory":
            tree.update(read_tree(device, child_path))
    return tree


def read_state(device):
    return {
        **read_tree(device),
        "missing": sorted(entry["last_path"] for entry in device.list_entries("missing")),
        "deleted folders": sorted(entry["path"] for entry in device.list_entries("folders/deleted")),
        "conflicts": sorted((entry["path"], entry["field"]) for entry in device.list_entries("conflicts")),
    }


def read_release(device):
    return re.search(r"hometree (\S+)", run_command(device.launcher, "--version"))[1]


def read_protocol_version(device):
    return int(re.search(r"peer protocol (\d+)", run_command(device.launcher, "--version"))[1])


def list_differences(actual, expected):
    keys = sorted(actual.keys() | expected.keys())
    return [(key, actual.get(key), expected.get(key)) for key in keys if actual.get(key) != expected.get(key)]


def list_notes(device, path):
    """Returns the winning and the losing notes of `path`, sorted."""
    details = device.stat_path(path)
    losers = [loser["value"] for loser in details["conflicts"] if loser["field"] == "note"]
    return sorted(note for note in [details["attributes"].get("note"), *losers] if note)


def wait_until_idle(*devices):
    """Waits until `devices` have not scanned, compared or changed for QUIET_PERIOD_S."""

    def read_digests():
        statuses = [device.get_status() for device in devices]
        is_busy = any(status["scanning"] or status["comparing"] for status in statuses)
        return None if is_busy else [status["tree_digest"] for status in statuses]

    def is_idle():
        digests = read_digests()
        time.sleep(QUIET_PERIOD_S if digests else 0)
        return digests and digests == read_digests()

    require_condition(is_idle, "the end of all scans and comparisons")


class UpgradeScenario:
    def __init__(self, household, options):
        self.household, self.options, self.root, self.violations = household, options, household.root, []
        self.devices = household.add_devices("nas", "desktop", "laptop", launcher=options.old_launcher)
        self.nas, self.desktop, self.laptop = self.devices
        self.photos, self.docs, self.work = self.root / "photos", self.root / "docs", self.root / "work"
        self.drive = self.root / "nas-drive"

    def check_equal(self, description, actual, expected):
        if actual != expected:
            self.violations.append(f"{description}: got {str(actual)[:900]}, expected {str(expected)[:300]}")
            print(self.violations[-1], flush=True)

    def move_drive(self, host):
        self.drive = self.drive.rename(self.root / f"{host.name}-drive")

    def scan_drive(self, host):
        def is_scanned():
            status = host.send_request("POST", "volumes/rescan", volume="travel")[0]
            return status == 200 and host.call_api("GET", "volumes", volume="travel")["volumes"][0]["state"] == "idle"

        require_condition(is_scanned, f"the scan of the drive on {host.name}")

    def create_volumes(self):
        names_by_directory = {
            self.photos: "trip/a trip/b trip/c trip/d home/a home/b home/c home/d emptied/a emptied/b renamed/a "
            "missing dismissed moved conflict resolved cleared",
            self.docs: "tax/a tax/b letter deleted",
            self.work: "project/a project/b draft deleted exported",
            self.drive: "maps/a maps/b ticket deleted",
            self.root / "removed": "a",
        }
        for directory, names in names_by_directory.items():
            write_files(directory, {f"{name}.txt": f"{directory.name} {name}" for name in names.split()})
        write_files(self.photos, {"trip/video.mp4": random.randbytes(6_000_000), "trip/é 日本.txt": "Unicode"})
        write_files(self.docs, {".ssh/id_rsa": "excluded"})
        for name in "trip/video.mp4", "home/d.txt":
            shutil.copy2(self.photos / name, self.docs)
        for device, directory in zip(self.devices, (self.photos, self.docs, self.work)):
            device.add_volume(directory)
        self.desktop.add_volume(self.root / "removed")
        for host in self.devices:
            self.move_drive(host)
            host.run_cli("volume", "add", self.drive, "--name", "travel", "--portable")
            self.scan_drive(host)
            wait_for_convergence(*self.devices)

    def create_history(self):
        nas, desktop, laptop = self.devices
        for name in "missing", "dismissed", "moved", "cleared", "renamed/a", "home/a":
            nas.edit_entry(f"{PHOTOS}/{name}.txt", set={"note": name}, add_tags=["keep"])
        for path in f"{WORK}/project/a.txt", f"{WORK}/draft.txt", f"{WORK}/exported.txt", f"{TRAVEL}/ticket.txt":
            nas.edit_entry(path, set={"note": "initial"})
        for path in "/Album", "/Deleted/Child", "/Restored", "/Deleted offline", "/Contested", "/Pinned":
            nas.call_api("PUT", "folders", {"rule": ""}, path=path)
            link_files(nas, path, nas.stat_path(f"{DOCS}/tax/a.txt")["id"])
        nas.call_api("PUT", "folders", {"rule": "tag:keep", "group_by": ["year"]}, path="/Tagged")
        for path in "/Deleted", "/Restored":
            nas.call_api("DELETE", "folders", path=path)
        nas.run_cli("folder", "restore", "/Restored")
        nas.edit_entry(f"{PHOTOS}/cleared.txt", set={"note": None}, remove_tags=["keep"])
        desktop.call_api("DELETE", "volumes", volume="removed")
        wait_until_idle(*self.devices)
        dismissed_id = nas.stat_path(f"{PHOTOS}/dismissed.txt")["id"]
        shutil.copy2(self.photos / "moved.txt", self.docs)
        for name in "missing", "dismissed", "moved":
            (self.photos / f"{name}.txt").unlink()
        nas.rescan_volumes()
        nas.call_api("POST", "missing/dismiss", {"ids": [dismissed_id]})
        with pause_sync(desktop, nas, laptop):
            for device in nas, desktop:
                for name in "conflict", "resolved":
                    device.edit_entry(f"{PHOTOS}/{name}.txt", set={"note": device.name})
                device.call_api("PATCH", "folders", {"rule": f"tag:keep OR tag:{device.name}"}, path="/Tagged")
        nas.run_cli("conflicts", "resolve", nas.stat_path(f"{PHOTOS}/resolved.txt")["conflicts"][0]["revision"])
        wait_until_idle(*self.devices)
        for device, path in (laptop, f"{PHOTOS}/trip"), (laptop, "/Pinned"), (nas, WORK), (desktop, f"{TRAVEL}/maps"):
            device.run_cli("pin", path, "--wait")
        nas.call_api("POST", "folders/move", {"from": "/Pinned", "to": "/Pinned and renamed"})
        wait_for_convergence(*self.devices)

    def create_backup(self):
        """Uploads a file, and backs up a directory of which one file then becomes a version."""
        self.backup_time = None
        if self.nas.run_cli("backup", "list", check=False).returncode:
            return
        (self.root / "vault").mkdir()
        self.nas.run_cli("volume", "add", self.root / "vault", "--name", "vault", "--managed")
        wait_for_convergence(*self.devices)
        write_files(self.root, {"upload.txt": "uploaded"})
        self.desktop.run_cli("put", self.root / "upload.txt", VAULT)
        self.desktop.run_cli("backup", "add", f"{DOCS}/tax", "--to", VAULT)
        self.desktop.run_cli("backup", "wait")
        self.backup_release = read_release(self.nas)
        self.backup_time = datetime.datetime.now(datetime.UTC).isoformat()
        write_files(self.docs, {"tax/b.txt": "overwritten"})
        self.desktop.rescan_volumes()
        self.desktop.run_cli("backup", "wait")

    def check_backup(self):
        if self.backup_time:
            output_directory = self.root / "restored"
            arguments = "backup", "restore", f"{DOCS}/tax", output_directory, "--before", self.backup_time
            result = self.laptop.run_cli(*arguments, check=False)
            # A catalog of 0.4.0 cannot prove that it has missed no change, and later versions say so.
            is_unproven = self.backup_release == "0.4.0" != read_release(self.laptop)
            expected_status = 3 if is_unproven else 0
            self.check_equal(f"the status of the restore, with {result.stderr!r}", result.returncode, expected_status)
            restored = {path.name: path.read_text() for path in output_directory.iterdir()}
            self.check_equal("the restored files", restored, {"a.txt": "docs tax/a", "b.txt": "docs tax/b"})

    def queue_phone_edits(self):
        self.phone = phone = UpgradedPhone(self.root / "phone", self.nas, enable_lan_listener(self.nas))
        self.household.callback(phone.close)
        phone.start_browser()
        phone.pair_with_device()
        self.revoked_token = self.nas.call_api("POST", "lan/clients", {"name": "revoked"})["token"]
        self.nas.call_api("DELETE", "lan/clients", name="revoked")
        grant = {"name": "limited", "folders": ["/Album"], "read_only": True}
        self.limited_token = self.nas.call_api("POST", "lan/clients", grant)["token"]
        phone.pin_directory(f"{PHOTOS}/trip")
        phone.wait_for_text("main", "Ready for your trip")
        phone.select_entry(f"{PHOTOS}/trip/a.txt")
        phone.append_to_note("1")
        phone.wait_for_delivery()
        phone.disconnect_network()
        for name, text in ("a", "2"), ("a", "3"), ("b", "phone"):
            phone.select_entry(f"{PHOTOS}/trip/{name}.txt")
            phone.append_to_note(text)
        phone.type_keys("#new-tag", "queued" + ENTER_KEY)
        phone.wait_for_text("#banner", "4 edits are pending")
        phone.open_view("files", path="/Album")
        phone.click_element(".details button", "New subfolder")
        phone.type_keys("#folder-name", "Queued" + ENTER_KEY)
        phone.wait_for_text("#banner", "5 edits are pending")
        self.nas.edit_entry(f"{PHOTOS}/trip/b.txt", set={"note": "nas"})
        wait_for_convergence(*self.devices)

    def edit_on_offline_laptop(self):
        laptop = self.laptop
        laptop.call_api("POST", "sync/pause")
        laptop.edit_entry(f"{PHOTOS}/home/b.txt", set={"note": "laptop"})
        laptop.edit_entry(f"{PHOTOS}/home/a.txt", set={"note": None}, remove_tags=["keep"])
        laptop.edit_entry(f"{PHOTOS}/home/c.txt", set={"note": "before the move"})
        for path in "/Deleted offline", "/Contested":
            laptop.call_api("DELETE", "folders", path=path)
        (self.work / "project").rename(self.work / "finished")
        (self.drive / "ticket.txt").rename(self.drive / "used.txt")
        shutil.copy2(self.work / "exported.txt", self.drive)
        for path in self.work / "exported.txt", self.work / "deleted.txt", self.drive / "deleted.txt":
            path.unlink()
        write_files(self.work, {"draft.txt": "second draft", **{f"new/{n}.txt": f"new {n}" for n in range(200)}})
        laptop.rescan_volumes()
        link_files(laptop, "/Album", laptop.stat_path(f"{WORK}/new/0.txt")["id"])
        wait_until_idle(laptop)
        self.scan_drive(laptop)

    def read_offline_state(self, device):
        """Returns the state, the pins and the bytes of each readable file of the paused `device`."""
        state = read_state(device)
        for path in [path for path in state if path.startswith("/") and state[path]["type"] == "file"]:
            status, content = device.send_request("GET", "content", path=path)
            state[f"content of {path}"] = hash(content) if status == 200 else status
        pins = device.call_api("GET", "pins")["pins"]
        return {**state, "pins": sorted((pin["path"], pin["ready"], pin["file_count"]) for pin in pins)}

    @contextlib.contextmanager
    def upgrade_device(self, device):
        """Stops `device` for the block, and then starts the new version."""
        device.kill_process() if self.options.kill else device.stop_process()
        yield
        device.launcher = self.options.old_launcher if self.options.control else "./hometree"
        device.start_process()
        device.wait_until_ready()
        wait_until_idle(device)

    def check_offline_upgrade(self, device):
        device.call_api("POST", "sync/pause")
        wait_until_idle(device)
        expected = self.read_offline_state(device)
        with self.upgrade_device(device):
            pass
        self.check_equal(f"paused on {device.name}", device.get_status()["paused"], True)
        differences = list_differences(self.read_offline_state(device), expected)
        self.check_equal(f"changes by the upgrade of {device.name}", differences, [])
        device.call_api("POST", "sync/resume")

    def upgrade_devices(self):
        nas, desktop, laptop = self.devices
        self.check_offline_upgrade(nas)
        for device in nas, desktop:
            device.edit_entry(f"{DOCS}/letter.txt", add_tags=[device.name])
        nas.edit_entry(f"{PHOTOS}/home/b.txt", set={"note": "nas"})
        link_files(nas, "/Contested", nas.stat_path(f"{DOCS}/tax/b.txt")["id"])
        (self.photos / "renamed").rename(self.photos / "sorted")
        for path in list((self.photos / "emptied").iterdir()):
            path.unlink()
        shutil.copy2(self.photos / "home/c.txt", self.docs)
        (self.photos / "home/c.txt").unlink()
        self.upgrade_phone()
        # The drive visits an upgraded host, and then one that cannot read the bundle of that host.
        self.move_drive(nas)
        write_files(self.drive, {"on-nas.txt": "written on the NAS"})
        self.scan_drive(nas)
        self.check_equal("notes from the drive", list_notes(nas, f"{PHOTOS}/home/b.txt"), ["laptop", "nas"])
        nas.edit_entry(f"{TRAVEL}/on-nas.txt", add_tags=["nas"])
        self.scan_drive(nas)
        self.move_drive(desktop)
        # From 0.4.0, which is the first version with backups, a host waits for the records that it cannot read.
        is_waiting = self.backup_time and read_protocol_version(desktop) != read_protocol_version(nas)
        if is_waiting:
            desktop.send_request("POST", "volumes/rescan", volume="travel")
            volume = desktop.call_api("GET", "volumes", volume="travel")["volumes"][0]
            self.check_equal(f"the drive at the old host, with {volume['errors']}", volume["state"], "waiting")
        else:
            self.scan_drive(desktop)
            desktop.edit_entry(f"{TRAVEL}/on-nas.txt", add_tags=["desktop"])
        with self.upgrade_device(desktop):
            (self.docs / "deleted.txt").unlink()
            (self.docs / "tax").rename(self.docs / "taxes")
        if is_waiting:
            self.scan_drive(desktop)
            desktop.edit_entry(f"{TRAVEL}/on-nas.txt", add_tags=["desktop"])
        wait_for_convergence(nas, desktop)
        if read_protocol_version(laptop) != read_protocol_version(nas):
            laptop.call_api("POST", "sync/resume")
            is_reported = wait_until(lambda: "protocol" in laptop.run_cli("status").stdout, 20)
            self.check_equal("the old laptop reports the protocol version", is_reported, True)
        self.check_offline_upgrade(laptop)

    def check_phone_offline(self, description):
        self.phone.proxy.set_connected(False)
        self.phone.restart_browser()
        self.phone.wait_for_text("#banner", "Offline")
        self.check_equal(description, self.phone.read_text_preview(f"{PHOTOS}/trip/c.txt"), "photos trip/c")
        self.phone.restart_browser()
        self.phone.wait_for_text("#banner", "Offline")

    def upgrade_phone(self):
        """Updates the page. Deliveries fail meanwhile, so that the new page gets the queue of the old one."""
        phone = self.phone
        phone.stop_browser()
        phone.start_browser()
        phone.send_devtools_command("Network.enable")
        phone.send_devtools_command("Network.setBlockedURLs", urls=["*/offline/edits*"])
        phone.proxy.set_connected(True)
        phone.load_page()
        time.sleep(QUIET_PERIOD_S)
        # Chromium checks for a new service worker only after loading a URL that opens no event stream.
        phone.load_page("v1/status")
        time.sleep(QUIET_PERIOD_S)
        phone.load_page("main.css")  # Unlike a response of the API, it may read the caches, and it starts no sync.
        served_script = send_lan_request(phone.proxy.target_port, self.limited_token, "GET", "/main.js")[1].decode()
        wait_until(lambda: phone.run_script(IS_CACHED_SCRIPT, phone.page_url + "main.js", served_script), 120)
        time.sleep(10)
        self.check_phone_offline("the pinned file before the first sync of the new page")
        has_new_page = phone.run_script("return await (await fetch('main.js')).text() === arguments[0]", served_script)
        self.check_equal("the offline phone has the new page", has_new_page, True)
        self.check_equal("pending edits after the upgrade", phone.count_pending_edits(), 5)
        phone.select_entry(f"{PHOTOS}/trip/a.txt")
        phone.append_to_note("4")
        phone.connect_network()
        phone.wait_for_delivery()
        self.check_equal("refused edits", [edit for edit in phone.read_store("outbox") if "error" in edit], [])

    def check_annotations(self, state):
        expected_notes = {
            f"{PHOTOS}/trip/a.txt": ["1234"],
            f"{PHOTOS}/trip/b.txt": ["nas", "phone"],
            f"{PHOTOS}/home/a.txt": [],
            f"{PHOTOS}/home/b.txt": ["laptop", "nas"],
            f"{PHOTOS}/conflict.txt": ["desktop", "nas"],
            f"{PHOTOS}/resolved.txt": ["nas"],
            f"{PHOTOS}/cleared.txt": [],
            f"{PHOTOS}/sorted/a.txt": ["renamed/a"],
            f"{DOCS}/moved.txt": ["moved"],
            f"{DOCS}/c.txt": ["before the move"],
            f"{WORK}/finished/a.txt": ["initial"],
            f"{WORK}/draft.txt": ["initial"],
            f"{TRAVEL}/exported.txt": ["initial"],
            f"{TRAVEL}/used.txt": ["initial"],
        }
        for path, notes in expected_notes.items():
            self.check_equal(f"notes of {path}", list_notes(self.nas, path), notes)
        expected_tags = {
            f"{PHOTOS}/trip/b.txt": ["queued"],
            f"{PHOTOS}/home/a.txt": [],
            f"{PHOTOS}/cleared.txt": [],
            f"{DOCS}/letter.txt": ["desktop", "nas"],
            f"{TRAVEL}/on-nas.txt": ["desktop", "nas"],
        }
        for path, tags in expected_tags.items():
            self.check_equal(f"tags of {path}", state.get(path, {}).get("tags"), tags)
        expected_names = {
            "/": ["Album", "Contested", "Devices", "Pinned and renamed", "Restored", "Tagged"],
            "/Album": ["0.txt", "Queued", "a.txt"],
            "/Contested": ["a.txt", "b.txt"],
            "/Restored": ["a.txt"],
        }
        for path, names in expected_names.items():
            self.check_equal(f"entries of {path}", sorted(self.nas.list_names(path)), names)
        self.check_equal("missing files", state["missing"], [f"{PHOTOS}/missing.txt"])
        self.check_equal("deleted folders", state["deleted folders"], ["/Deleted", "/Deleted offline"])
        conflicts = [(f"{PHOTOS}/{name}.txt", "note") for name in ("conflict", "home/b", "trip/b")]
        # The old desktop claims the drive without reading the bundle of the NAS, so the two claims are concurrent.
        edit_conflicts = [conflict for conflict in state["conflicts"] if conflict != (TRAVEL, "volume")]
        self.check_equal("conflicts", edit_conflicts, [*conflicts, ("/Tagged", "rule")])

    def check_devices(self):
        wait_for_convergence(*self.devices)
        wait_until_idle(*self.devices)
        state = read_state(self.nas)
        self.check_annotations(state)
        volumes = {PHOTOS: self.photos, DOCS: self.docs, WORK: self.work, TRAVEL: self.drive}
        volumes[VAULT] = self.root / "vault"
        contents = {
            f"{prefix}/{path.relative_to(directory)}": path.read_bytes()
            for prefix, directory in volumes.items()
            for path in directory.rglob("*")
            if path.is_file() and not {".hometree", ".ssh", "Backups"} & set(path.parts)
        }
        listed_paths = {path for path in state if path.startswith("/Devices/") and state[path]["type"] == "file"}
        self.check_equal("differences between the tree and the disks", listed_paths ^ contents.keys(), set())
        for device in self.devices:
            self.check_equal(f"differences of {device.name}", list_differences(read_state(device), state), [])
            self.check_equal(f"verify on {device.name}", device.call_api("POST", "verify")["problems"], [])
            self.check_equal(f"ls on {device.name}", device.run_cli("ls", check=False).returncode, 0)
            for name in "trip/video.mp4", "home/d.txt":
                report = device.call_api("GET", "whereis", path=f"{PHOTOS}/{name}")
                self.check_equal(f"copies of {name}", (report["match"], report["device_count"]), ("confirmed", 2))
            for path, content in contents.items():
                response = device.send_request("GET", "content", path=path)
                self.check_equal(f"{path} on {device.name}", response, (200, content))
            is_ready = wait_until(lambda: device.call_api("GET", "pins")["ready"])
            self.check_equal(f"pins of {device.name} are ready", is_ready, True)

    def check_clients(self):
        for description, token, path, expected_status in (
            ("revoked", self.revoked_token, "/Album", 401),
            ("limited", self.limited_token, "/Album", 200),
            ("limited", self.limited_token, PHOTOS, 404),
        ):
            status = send_lan_request(self.phone.proxy.target_port, token, "GET", f"/v1/list?path={path}")[0]
            self.check_equal(f"status of {path} for the {description} client", status, expected_status)
        self.phone.restart_browser()
        self.phone.open_view("pins")
        self.phone.wait_for_text("main", "Ready for your trip")
        self.check_phone_offline("the pinned file after all upgrades")
        self.phone.select_entry(f"{WORK}/finished/a.txt")
        self.check_equal("the note in the stored tree", self.phone.get_text("#note"), "initial")


def find_violation():
    options = parse_arguments()
    with Household() as household:
        scenario = UpgradeScenario(household, options)
        scenario.create_volumes()
        scenario.create_history()
        scenario.create_backup()
        scenario.queue_phone_edits()
        scenario.edit_on_offline_laptop()
        scenario.upgrade_devices()
        scenario.check_devices()
        scenario.check_backup()
        scenario.check_clients()
        return next(iter(scenario.violations), None)


run_case(find_violation)
