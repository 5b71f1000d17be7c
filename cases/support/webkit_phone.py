"""Drives a phone in WebKitGTK, whose automated sessions are private windows. Requires WebKitWebDriver and xvfb-run."""

import contextlib
import os
import signal
import subprocess
import time
import urllib.parse
from pathlib import Path

from phone_support import Phone, find_free_port, list_descendants, require_condition


class WebKitPhone(Phone):
    def start_browser(self) -> None:
        self.driver.kill()
        self.driver.wait()
        self.driver_port = find_free_port()
        self.driver = subprocess.Popen(
            ["xvfb-run", "--auto-servernum", "WebKitWebDriver", f"--port={self.driver_port}"],
            env={**os.environ, "HOME": str(self.home_directory), "no_proxy": "*"},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

        def is_driver_ready() -> bool | None:
            with contextlib.suppress(OSError):
                return self.call_driver("GET", "/status")["ready"]

        require_condition(is_driver_ready, "WebKitWebDriver")
        capabilities = {"acceptInsecureCerts": True, "timeouts": {"script": 240_000}}
        self.session_id = self.call_driver("POST", "/session", {"capabilities": {"alwaysMatch": capabilities}})[
            "sessionId"
        ]
        self.call_session("POST", "window/rect", {"width": 1360, "height": 1000})

    def pair_with_device(self, name: str = "phone") -> None:
        """WebKit cannot map a name to the proxy, so the link names the proxy's address."""
        start_time = time.time()
        link = urllib.parse.urlsplit(self.device.call_api("POST", "lan/clients", {"name": name})["url"])
        self.call_session("POST", "url", {"url": link._replace(netloc=f"127.0.0.1:{self.proxy.port}").geturl()})
        self.page_url = require_condition(
            lambda: "/b/" in (url := self.call_session("GET", "url")) and url.split("#")[0], "the sign-in"
        )
        self.wait_for_sync(start_time)
        require_condition(
            lambda: self.run_script("return navigator.serviceWorker.controller !== null"), "the service worker"
        )

    def list_page_processes(self) -> list[int]:
        """Returns the processes that run this browser's pages and its service worker."""
        return [
            process_id
            for process_id in list_descendants(self.driver.pid)
            if Path(f"/proc/{process_id}/comm").read_text().startswith("WebKitWebProc")
        ]

    def close(self) -> None:
        with contextlib.suppress(RuntimeError):
            self.stop_browser()
        self.session_id = None
        os.killpg(self.driver.pid, signal.SIGTERM)
        super().close()
