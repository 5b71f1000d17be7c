"""A Chromium with two tabs that reaches each member through its own proxy, and calls the API as the page's views do."""

import contextlib
import itertools
import json
import random
import signal
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path

from history import Recorder
from household import wait_until
from phone_support import HOST_NAME, Phone, TcpProxy, list_descendants, send_lan_request, send_signal
from tree_changes import SEARCHES
from workload import (
    SLOT_DIRECTORY,
    Member,
    RequestFailure,
    VersionedFile,
    extract_steps,
    generate_content,
    hash_content,
    record_request,
    summarize_searches,
    summarize_tree,
)

NOTE_DIRECTORY = "/Devices/nas/disk/notes"
TRIP_DIRECTORY = "/Devices/desktop/disk/trip"
SCRIPT_PREFIX = """
const { modules } = await import(new URL("main.js", location));
const { getJson, sendJson, sendRequest } = modules["core/api.js"];
const getText = (selector) => document.querySelector(selector)?.textContent ?? "";
const edit = (details, changes) =>
  sendJson("POST", "edits", {}, { edits: [modules["details/entry-edits.js"].buildEdit(details, changes)] });
const readContent = async (id) => {
  const bytes = await (await sendRequest("GET", "content", { query: { id } })).arrayBuffer();
  return { size: bytes.byteLength, digest: new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)).toHex() };
};
"""
LIST_SCRIPT = """
const stateBefore = getText("#sync-state");
const { entries } = await getJson("list", { path: arguments[0], limit: 10000, annotations: true });
return { entries, isUpToDate: [stateBefore, getText("#sync-state")].every((state) => state === "Up to date") };
"""
BACKLOG_FOLDER = "/Backlogs"
COUNT_SCRIPT = """
const countEntries = async (path) => (await getJson("list", { path, limit: 1 })).total_count;
let directoryCount = 0;
for (const { name, type } of (await getJson("list", { path: "/Devices/laptop/disk" })).entries)
  if (type === "directory") directoryCount += await countEntries(`/Devices/laptop/disk/${name}`);
return { directory_count: directoryCount, folder_count: await countEntries(arguments[0]) };
"""
# A page writes its indexes only while it is idle, and some only for large trees.
INDEX_SCRIPT = """
const result = modules["offline/index-writer.js"].writeIndexes(256).catch(() => null);
if (arguments[0]) await result;
"""
WAIVER_SCRIPT = """
const button = [...document.querySelectorAll("#banner button")].find((b) => b.textContent === "Continue without them");
if (arguments[0]) button?.click();
return Boolean(button);
"""
TRIP_SCRIPT = """
const isReady = () => getText("#readiness").includes("Ready for your trip");
if (!isReady()) return null;
const files = [];
for (const { id, name, size } of (await getJson("list", { path: arguments[0] })).entries)
  files.push({ name, listed_size: size, ...(await readContent(id).catch(({ message }) => ({ message }))) });
return isReady() ? files : null;
"""


class PhoneClient:
    CURRENT_STATE = "Up to date"

    def __init__(self, recorder: Recorder, name: str, root: Path, paired: Member, lan_ports: dict[str, int]) -> None:
        self.recorder, self.name, self.steps, self.note_numbers = recorder, name, itertools.count(), itertools.count()
        self.browser = Phone(root / name, paired.device, lan_ports[paired.name])
        self.proxies = {member: self.browser.proxy if member == paired.name else TcpProxy(port)
                        for member, port in lan_ports.items()}
        self.browser.host_rules = [f"MAP {member}.{HOST_NAME} 127.0.0.1:{proxy.port}"
                                   for member, proxy in self.proxies.items()]
        self.tab_lock, self.is_killed, self.files = threading.RLock(), False, []
        self.network_lock, self.disconnection_counts = threading.Lock(), dict.fromkeys(lan_ports, 0)

    def pair_browser(self, **grant: object) -> None:
        self.browser.start_browser()
        self.browser.pair_with_device(self.name, **grant)
        self.browser.pin_directory(TRIP_DIRECTORY)
        self.open_tabs()

    def open_tabs(self) -> None:
        """The first tab shows the pins, and the second the directory that all clients edit."""
        self.tabs = [self.browser.call_session("GET", "window"),
                     self.browser.call_session("POST", "window/new", {"type": "window"})["handle"]]
        for tab, fragment in zip(self.tabs, ["#/pins", f"#/files?path={SLOT_DIRECTORY}"]):
            self.browser.call_session("POST", "window", {"handle": tab})
            self.browser.load_page(fragment)

    def list_process_ids(self) -> list[int]:
        return [self.browser.browser_process_id, *list_descendants(self.browser.browser_process_id)]

    def restart_browser(self, prepare: Callable[[], object] = lambda: None) -> None:
        """Kills the browser at any point of a request. `prepare` runs before the page loads again."""
        self.is_killed = True
        send_signal(self.list_process_ids(), signal.SIGKILL)
        with self.tab_lock:
            with contextlib.suppress(RuntimeError):
                self.browser.stop_browser()
            self.browser.start_browser()
            prepare()
            self.open_tabs()
            self.is_killed = False

    @contextlib.contextmanager
    def disconnect_network(self, *member_names: str) -> Iterator[None]:
        """Cuts the phone off from `member_names`, by default from all. Calls from two threads may overlap."""
        def add_to_counts(increment: int) -> None:
            with self.network_lock:
                for name in member_names or self.proxies:
                    self.disconnection_counts[name] += increment
                    self.proxies[name].set_connected(not self.disconnection_counts[name])

        add_to_counts(1)
        yield
        add_to_counts(-1)

    def run_script(self, tab_index: int, source: str, *arguments: object):
        with self.tab_lock:
            try:
                self.browser.call_session("POST", "window", {"handle": self.tabs[tab_index]})
                result = self.browser.run_script(
                    f"{SCRIPT_PREFIX} try {{ return {{ value: await (async () => {{ {source} }})() }}; }}"
                    "catch (error) { return { code: String(error.code ?? error.name), detail: error.message }; }",
                    *arguments)
            except RuntimeError as error:
                raise RequestFailure("no_response", str(error)) from error
        if "code" in result:
            raise RequestFailure(result["code"], result["detail"])
        return result.get("value")

    def run_step(self, generator: random.Random) -> None:
        if not self.is_killed:
            action = generator.choice(
                [self.write_step] * 3 + [self.list_steps] * 4 + [self.write_note, self.read_file, self.count_backlog])
            with self.tab_lock, contextlib.suppress(RequestFailure):
                action(generator.randrange(2), generator)
                if generator.random() < 0.2:
                    self.waive_lost_changes()
                elif generator.random() < 0.1:
                    self.run_script(generator.randrange(2), INDEX_SCRIPT, False)

    def waive_lost_changes(self) -> None:
        """Presses the button that a page shows once no member has a change that it has stored."""
        for tab_index in range(2):
            if self.run_script(tab_index, WAIVER_SCRIPT, False):
                with self.recorder.record_event("waiver", client=self.name):
                    self.run_script(tab_index, WAIVER_SCRIPT, True)
                return

    def write_step(self, tab_index: int, generator: random.Random) -> None:
        path = f"{SLOT_DIRECTORY}/{generator.randrange(10):05}.txt"
        details = self.run_script(tab_index, "return getJson('stat', { path: arguments[0] })", path)
        with record_request(self.recorder, "write", client=self.name, step=next(self.steps)) as event:
            self.run_script(tab_index, "await edit(...arguments)", details,
                            {"add_tags": [f"{self.name}-{event['step']}"]})

    def list_steps(self, tab_index: int, _: object = None) -> None:
        with record_request(self.recorder, "list", client=self.name, tab=tab_index) as event:
            result = self.run_script(tab_index, LIST_SCRIPT, SLOT_DIRECTORY)
            event.update(steps=extract_steps(result["entries"]), is_up_to_date=result["isUpToDate"],
                         entry_count=len(result["entries"]))

    def count_backlog(self, tab_index: int, _: object) -> None:
        with record_request(self.recorder, "count", client=self.name) as event:
            event.update(self.run_script(tab_index, COUNT_SCRIPT, BACKLOG_FOLDER))

    def write_note(self, tab_index: int, generator: random.Random) -> None:
        path = f"{NOTE_DIRECTORY}/{generator.choice([self.name, 'shared'])}"
        details = self.run_script(tab_index, "return getJson('stat', { path: arguments[0] })", path)
        with record_request(self.recorder, "note", client=self.name, path=path, base=details["attributes"].get("note"),
                            value=f"{self.name} {next(self.note_numbers)}") as event:
            self.run_script(tab_index, "await edit(...arguments)", details, {"set": {"note": event["value"]}})

    def read_file(self, tab_index: int, generator: random.Random) -> None:
        file: VersionedFile = generator.choice(self.files)
        details = self.run_script(tab_index, "return getJson('stat', { path: arguments[0] })", file.path)
        with record_request(self.recorder, "read", client=self.name, path=file.path,
                            listed_size=details["size"]) as event:
            result = self.run_script(tab_index, "return readContent(arguments[0])", details["id"])
            event.update(size=result["size"], is_exact=is_exact(file.path, result))

    def record_trip(self) -> None:
        """Opens every pinned file if the page says that it is ready. The caller has disconnected the network."""
        with record_request(self.recorder, "trip", client=self.name) as event:
            files = self.run_script(0, TRIP_SCRIPT, TRIP_DIRECTORY)
            event["is_ready"] = files is not None
            event["bad_files"] = [file for file in files or [] if file.get("size") != file["listed_size"]
                                  or not is_exact(f"{TRIP_DIRECTORY}/{file['name']}", file)]

    def count_pending_edits(self) -> int:
        with self.tab_lock:
            self.waive_lost_changes()
            return self.browser.count_pending_edits()

    def summarize_tree(self) -> dict[str, str]:
        return summarize_tree(lambda path: self.run_script(1, LIST_SCRIPT, path)["entries"]) | summarize_searches(
            lambda query: self.run_script(1, "return getJson('search', arguments[0])", query)["entries"], SEARCHES)

    def record_final_state(self) -> None:
        """Waits until the page claims to be ready, and then lists what survives a kill without a network."""
        def is_ready() -> bool:
            self.waive_lost_changes()
            event["texts"] = self.run_script(0, "return ['#sync-state', '#readiness h2', '#banner'].map(getText)")
            return event["texts"][:2] == [self.CURRENT_STATE, "Ready for your trip"]

        with self.recorder.record_event("convergence", client=self.name) as event:
            event["is_converged"] = wait_until(lambda: is_ready() and not time.sleep(5) and is_ready())
        if self.name != "phone1":
            self.run_script(0, INDEX_SCRIPT, True)
        with self.disconnect_network():
            self.restart_browser()
            self.record_stored_tree()
            self.record_trip()

    def record_stored_tree(self) -> None:
        with record_request(self.recorder, "final", client=self.name) as event:
            event["steps"] = extract_steps(self.run_script(1, LIST_SCRIPT, SLOT_DIRECTORY)["entries"])
            event["tree"] = self.summarize_tree()

    def close(self) -> None:
        if self.browser.session_id:
            send_signal(self.list_process_ids(), signal.SIGKILL)
        with contextlib.suppress(RuntimeError):
            self.browser.close()


class LimitedPhoneClient(PhoneClient):
    """It only syncs, while entries enter and leave its folders."""

    # Its status has no peers, so it cannot claim that the household is up to date.
    CURRENT_STATE = "Connected"

    def run_step(self, generator: random.Random) -> None:
        if not self.is_killed and generator.random() < 0.1:
            with contextlib.suppress(RequestFailure):
                self.waive_lost_changes()
                self.run_script(0, INDEX_SCRIPT, False)

    def record_stored_tree(self) -> None:
        token = self.browser.device.call_api("POST", "lan/clients", {"name": self.name})["token"]

        def read_entries(route: str, query: dict) -> list[dict]:
            target = f"/v1/{route}?{urllib.parse.urlencode(query, quote_via=urllib.parse.quote)}"
            return json.loads(send_lan_request(self.browser.proxy.target_port, token, "GET", target)[1])["entries"]

        with record_request(self.recorder, "limited_final", client=self.name) as event:
            event["expected_tree"] = summarize_tree(
                lambda path: read_entries("list", {"path": path, "limit": 10_000, "annotations": "true"})
            ) | summarize_searches(lambda query: read_entries("search", query), SEARCHES)
            event["tree"] = self.summarize_tree()


def is_exact(path: str, result: dict) -> bool:
    return result["digest"] == hash_content(generate_content(path, result["size"]))
