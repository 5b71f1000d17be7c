"""Drives a paired phone: headless Chromium with a persistent profile, behind a TCP proxy to a device's LAN listener.

Requires chromium, chromedriver and certutil on PATH.
"""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
from pathlib import Path

from household import wait_until

HOST_NAME = "hometree.lan"
PORT_RANGE = range(8000, 9000)
IS_CONTROL = "--control" in sys.argv
TAB_KEY, ENTER_KEY = "\ue004", "\ue007"
SELECT_ALL_KEYS = "\ue009a\ue000"
ELEMENT_KEY = "element-6066-11e4-a52e-4f735466cecf"
CHROMIUM_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--no-proxy-server",
    "--lang=en-US",
    "--window-size=1360,1100",
]


def run_phone_case(find_violation):
    """Prints one line. Exits with 1 for a violation, 0 for none, and 2 if the setup failed."""
    try:
        violation = find_violation()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        sys.exit(2)
    print(violation or "no violation")
    sys.exit(1 if violation else 0)


def require_condition(predicate, description, timeout_s=60):
    if not (result := wait_until(predicate, timeout_s)):
        raise RuntimeError(f"timeout of {timeout_s} s expired while waiting for {description}")
    return result


def find_free_port():
    for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
        # An abstract Unix socket reserves the port among concurrent cases until this process exits.
        with socket.socket(socket.AF_UNIX) as reservation, socket.socket() as probe, contextlib.suppress(OSError):
            reservation.bind(f"\0hometree-phone-case-{port}")
            probe.bind(("127.0.0.1", port))
            reservation.detach()
            return port
    raise RuntimeError(f"no port in {PORT_RANGE} is free")


def list_descendants(process_id: int) -> list[int]:
    child_ids = []
    for path in Path(f"/proc/{process_id}").glob("task/*/children"):
        with contextlib.suppress(OSError):
            child_ids += map(int, path.read_text().split())
    return [other_id for child_id in child_ids for other_id in [child_id, *list_descendants(child_id)]]


def send_signal(process_ids: list[int], number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


def write_files(directory, contents_by_name):
    for name, content in contents_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content.encode() if isinstance(content, str) else content)


def enable_lan_listener(device):
    port = find_free_port()
    device.call_api("PUT", "lan", {"listen": f"127.0.0.1:{port}", "names": [HOST_NAME]})
    return port


def send_lan_request(port, token, method, target, body=None, headers=None):
    """Returns the status and the body of one request with a paired client's bearer token."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=30)) as connection:
        connection.request(
            method,
            target,
            None if body is None else json.dumps(body),
            {"Authorization": f"Bearer {token}", **(headers or {})},
        )
        response = connection.getresponse()
        return response.status, response.read()


class TcpProxy:
    """Forwards TLS unchanged. `bytes_per_second` and `response_delay_s` apply to each connection towards the client."""

    def __init__(self, target_port):
        self.target_port, self.port = target_port, find_free_port()
        self.is_connected, self.response_delay_s, self.bytes_per_second, self.sockets = True, 0, None, set()
        self.stalled_sockets = set()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                server = socket.socket()
                if not self.is_connected or server.connect_ex(("127.0.0.1", self.target_port)):
                    client.close()
                    server.close()
                    continue
                self.sockets |= {client, server}
                for source, sink in (client, server), (server, client):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_bytes, args=(source, sink, sink is client), daemon=True).start()

    def copy_bytes(self, source, sink, is_response):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and self.is_connected:
                if is_response and (rate := self.bytes_per_second):
                    time.sleep(len(data) / rate)
                time.sleep(self.response_delay_s if is_response else 0)
                if sink not in self.stalled_sockets:
                    sink.sendall(data)
        if sink in self.stalled_sockets:
            return
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        self.sockets.discard(source)

    def stall_connections(self):
        """Drops all further bytes of the open connections, and never closes them."""
        self.stalled_sockets |= self.sockets

    def set_connected(self, is_connected):
        self.is_connected = is_connected
        for connection in [] if is_connected else self.sockets - self.stalled_sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close(self):
        self.set_connected(False)
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


class Phone:
    def __init__(self, home_directory, device, lan_port):
        self.home_directory, self.device, self.session_id, self.page_url = home_directory, device, None, None
        self.profile_directory = home_directory / "profile"
        self.proxy = TcpProxy(lan_port)
        self.host_rules = [f"MAP {HOST_NAME} 127.0.0.1:{self.proxy.port}", "EXCLUDE 127.0.0.1", "EXCLUDE *.localhost"]
        database = home_directory / ".pki/nssdb"
        database.mkdir(parents=True)
        (home_directory / "authority.crt").write_bytes(device.send_request("GET", "lan/authority.crt")[1])
        subprocess.run(
            [
                "certutil",
                "-A",
                "-d",
                f"sql:{database}",
                "-n",
                "hometree",
                "-t",
                "C,,",
                "-i",
                home_directory / "authority.crt",
            ],
            check=True,
        )
        self.driver_port = find_free_port()
        environment = {name: value for name, value in os.environ.items() if not name.startswith("XDG_")}
        self.driver = subprocess.Popen(
            ["chromedriver", f"--port={self.driver_port}"],
            env={**environment, "HOME": str(home_directory)},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def call_driver(self, method, route, body=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.driver_port, timeout=300)) as connection:
            connection.request(method, route, None if body is None else json.dumps(body))
            response = connection.getresponse()
            value = json.loads(response.read())["value"]
        if response.status != 200:
            raise RuntimeError(f"chromedriver: {method} {route} returned {response.status}: {value['message'][:400]}")
        return value

    def call_session(self, method, route, body=None):
        return self.call_driver(method, f"/session/{self.session_id}/{route}", body)

    def start_browser(self):
        def is_driver_ready():
            with contextlib.suppress(OSError):
                return self.call_driver("GET", "/status")["ready"]

        require_condition(is_driver_ready, "chromedriver")
        arguments = [
            *CHROMIUM_ARGUMENTS,
            f"--user-data-dir={self.profile_directory}",
            *(["--no-sandbox"] if os.geteuid() == 0 else []),
            f"--host-resolver-rules={', '.join(self.host_rules)}, MAP * ~NOTFOUND",
        ]
        capabilities = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": arguments},
            "timeouts": {"script": 240_000},
        }
        session = self.call_driver("POST", "/session", {"capabilities": {"alwaysMatch": capabilities}})
        self.session_id, self.browser_process_id = session["sessionId"], session["capabilities"].get("goog:processID")

    def stop_browser(self):
        if self.session_id:
            self.call_driver("DELETE", f"/session/{self.session_id}")
            self.session_id = None

    def restart_browser(self, fragment=""):
        self.stop_browser()
        self.start_browser()
        self.load_page(fragment)

    def kill_browser(self) -> None:
        send_signal([self.browser_process_id, *list_descendants(self.browser_process_id)], signal.SIGKILL)

    def restart_with_quota(self, quota_bytes: int) -> None:
        """A browser that has written recently does not check the quota again, so it needs a restart."""
        self.stop_browser()
        self.start_browser()
        origin = self.page_url.partition("/b/")[0]
        self.send_devtools_command("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=quota_bytes)
        self.load_page()

    def close(self):
        try:
            self.stop_browser()
        finally:
            self.driver.kill()
            self.driver.wait()
            self.proxy.close()

    def run_script(self, source, *arguments):
        """Runs `source` as the body of an async function in the page."""
        return self.call_session(
            "POST", "execute/sync", {"script": f"return (async () => {{ {source} }})()", "args": arguments}
        )

    def send_devtools_command(self, name, **parameters):
        return self.call_session("POST", "goog/cdp/execute", {"cmd": name, "params": parameters})

    def load_page(self, fragment=""):
        self.call_session("POST", "url", {"url": self.page_url + fragment})

    def pair_with_device(self, name="phone", **grant):
        start_time = time.time()
        self.call_session(
            "POST", "url", {"url": self.device.call_api("POST", "lan/clients", {"name": name, **grant})["url"]}
        )
        self.page_url = require_condition(
            lambda: "/b/" in (url := self.call_session("GET", "url")) and url.split("#")[0], "the sign-in"
        )
        self.wait_for_sync(start_time)
        require_condition(
            lambda: self.run_script("return navigator.serviceWorker.controller !== null"), "the service worker"
        )

    def read_store(self, name, key=None):
        """Returns values of one object store of the page's IndexedDB database."""
        return self.run_script(
            "const { modules } = await import(new URL('main.js', location));"
            "return modules['offline/database.js'].readValues(arguments[0], arguments[1] ?? undefined)",
            name,
            key,
        )

    def read_file_keys(self):
        return self.run_script(
            "const { modules } = await import(new URL('main.js', location));"
            "return [...await modules['offline/database.js'].readKeys('files')]"
        )

    def wait_for_sync(self, start_time, timeout_s=60):
        """Waits for a stored tree that was requested at or after `start_time`."""
        require_condition(
            lambda: (self.read_store("state", "sync-millis") or [0])[0] >= start_time * 1000, "a tree sync", timeout_s
        )

    def count_pending_edits(self):
        return sum("deliveredMillis" not in edit and "error" not in edit for edit in self.read_store("outbox"))

    def wait_for_delivery(self):
        require_condition(lambda: self.count_pending_edits() == 0, "the delivery of all pending edits")

    def disconnect_network(self):
        self.proxy.set_connected(False)
        self.wait_for_text("#banner", "Offline")

    def connect_network(self):
        self.proxy.set_connected(True)
        require_condition(lambda: "Offline" not in self.get_text("#banner"), "the end of the offline banner")

    def open_view(self, name, **query):
        self.run_script("location.hash = arguments[0]", f"#/{name}?{urllib.parse.urlencode(query)}")

    def get_texts(self, selector):
        return self.run_script(
            "return [...document.querySelectorAll(arguments[0])].map((e) "
            "=> e.matches('input, textarea') ? e.value : e.innerText)",
            selector,
        )

    def get_text(self, selector):
        return " ".join(" ".join(self.get_texts(selector)).split())

    def wait_for_text(self, selector, text, timeout_s=60):
        if not wait_until(lambda: text in self.get_text(selector), timeout_s):
            raise RuntimeError(
                f"{selector} has the text {self.get_text(selector)[:300]!r} after {timeout_s} s; expected {text!r}"
            )

    def send_element_command(self, selector, text, command, body):
        errors = []

        def try_command():
            element = self.run_script(
                "return [...document.querySelectorAll(arguments[0])].find((e) "
                "=> e.checkVisibility() && !e.closest('[inert]')"
                " && (e.textContent + (e.ariaLabel ?? '')).includes(arguments[1]))",
                selector,
                text,
            )
            try:
                return element and self.call_session("POST", f"element/{element[ELEMENT_KEY]}/{command}", body) is None
            except RuntimeError as error:
                errors.append(error)

        if not wait_until(try_command, 30):
            raise RuntimeError(f"command {command!r} failed on {selector} with the text {text!r}: {errors[-1:]}")

    def click_element(self, selector, text=""):
        self.send_element_command(selector, text, "click", {})

    def type_keys(self, selector, keys):
        self.send_element_command(selector, "", "value", {"text": keys})

    def select_entry(self, path):
        parent_path, name = path.rsplit("/", 1)
        self.open_view("pins")
        self.wait_for_text("main", "On this phone")
        self.open_view("files", path=parent_path or "/")
        self.click_element(".entry", name)
        self.wait_for_text(".details-content:not([inert]) h2", name)

    def append_to_note(self, text):
        """Appends `text` to the note of the selected entry, and waits for the page's confirmation."""
        require_condition(lambda: "Note saved" not in self.get_text(".toast"), "the end of the previous toast")
        self.type_keys("#note", text + TAB_KEY)
        self.wait_for_text(".toast", "Note saved")

    def pin_directory(self, path):
        self.open_view("files", path=path)
        self.wait_for_text(".details-content:not([inert]) h2", path.rsplit("/", 1)[1])
        self.click_element(".details button", "Keep offline")
        self.wait_for_text(".details", "Unpin")
        self.open_view("pins")

    def read_text_preview(self, path):
        """Opens the file `path`, and returns its text or the page's error message."""
        self.select_entry(path)
        self.type_keys("#entries", ENTER_KEY)
        return require_condition(lambda: self.get_text(".text-viewer, .preview-failure"), f"the preview of {path}")


@contextlib.contextmanager
def start_phone(root, device, **grant):
    with contextlib.closing(Phone(root / "phone", device, enable_lan_listener(device))) as phone:
        phone.start_browser()
        phone.pair_with_device(**grant)
        yield phone


@contextlib.contextmanager
def start_owner_browser(root, device):
    """Signs a browser in on the loopback listener, as `hometree open` does."""
    with contextlib.closing(Phone(root / "browser", device, enable_lan_listener(device))) as browser:
        browser.start_browser()
        browser.call_session("POST", "url", {"url": device.call_api("POST", "login-codes")["url"]})
        require_condition(lambda: "/b/" in browser.call_session("GET", "url"), "the sign-in")
        browser.wait_for_text(".entry", "Devices")
        yield browser
