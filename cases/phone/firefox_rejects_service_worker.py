"""PHO5: a paired phone that trusts the device's certificate installs the page for offline use.

Trigger: the browser is Firefox. Requires firefox-esr and geckodriver on PATH. --control uses Chromium.
Cause: Firefox applies the service worker's own Content-Security-Policy to its imports, and that allowed no script.
Found by: a check of the phone authority in Firefox.
"""

import contextlib
import os
import shutil
import subprocess

from household import start_household
from phone_support import IS_CONTROL, Phone, enable_lan_listener, find_free_port, require_condition, run_phone_case

REGISTER_SCRIPT = """
const { registerServiceWorker } = await import(new URL("offline/registration.js", location));
return registerServiceWorker().then(() => null, String);
"""


class FirefoxPhone(Phone):
    def start_browser(self):
        self.driver.kill()
        self.driver.wait()
        shutil.copytree(self.home_directory / ".pki/nssdb", self.profile_directory)
        self.driver_port = find_free_port()
        self.driver = subprocess.Popen(
            ["geckodriver", f"--port={self.driver_port}"],
            env={**os.environ, "HOME": str(self.home_directory)},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

        def is_driver_ready():
            with contextlib.suppress(OSError):
                return self.call_driver("GET", "/status")["ready"]

        require_condition(is_driver_ready, "geckodriver")
        options = {
            "binary": shutil.which("firefox-esr"),
            "args": ["-headless", "-profile", str(self.profile_directory)],
            "prefs": {"network.dns.forceResolve": "127.0.0.1", "network.proxy.type": 0, "network.trr.mode": 5},
        }
        capabilities = {"moz:firefoxOptions": options, "timeouts": {"script": 240_000}}
        session = self.call_driver("POST", "/session", {"capabilities": {"alwaysMatch": capabilities}})
        self.session_id = session["sessionId"]


def find_violation():
    with start_household("nas") as (root, nas):
        phone_class = Phone if IS_CONTROL else FirefoxPhone
        with contextlib.closing(phone_class(root / "phone", nas, enable_lan_listener(nas))) as phone:
            phone.start_browser()
            phone.call_session("POST", "url", {"url": nas.call_api("POST", "lan/clients", {"name": "phone"})["url"]})

            def find_page_url():
                # The script fails if the login page navigates during it.
                with contextlib.suppress(RuntimeError):
                    url = phone.run_script("return document.querySelector('#continue')?.href || location.href")
                    return url if url and "/b/" in url else None

            phone.page_url = require_condition(find_page_url, "the pairing")
            phone.load_page()
            if error := phone.run_script(REGISTER_SCRIPT):
                return f"the service worker is not registered: {error}"


run_phone_case(find_violation)
