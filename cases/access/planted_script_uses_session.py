"""A page and a worker that were served on a stopped device's port get no access after its restart (docs/api.md).

Trigger: a second tab loads them. The first tab must continue, signed in. --control omits the second tab.
Cause: the page's origin outlasted the process.
"""

import http.server
import threading
import urllib.parse

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_owner_browser

WORKER = b"""
onactivate = () => clients.claim();
onfetch = (event) => event.respondWith(fetch(event.request).then((response) => {
  new BroadcastChannel("seen").postMessage([response.url, response.headers.get("Location")].join());
  return response;
}));
"""
PLANT_SCRIPT = """
window.seen = [];
new BroadcastChannel("seen").onmessage = ({ data }) => seen.push(data);
await navigator.serviceWorker.register("worker.js");
await navigator.serviceWorker.ready;
"""
ATTACK_SCRIPT = """
const statuses = await Promise.all([fetch("v1/list"), fetch("v1/login-codes", { method: "POST" })]);
seen.push((await fetch("./")).url);
return [statuses.map(({ status }) => status), seen.filter((text) => text.includes("code="))];
"""


class Impostor(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        is_worker = self.path.endswith("worker.js")
        self.send_response(503 if "/v1/" in self.path else 200)
        self.send_header("Content-Type", "text/javascript" if is_worker else "text/html")
        self.end_headers()
        self.wfile.write(WORKER if is_worker else b"planted")

    def log_message(self, *_: object) -> None:
        pass


def find_violation() -> str | None:
    with start_household("nas") as (root, nas), start_owner_browser(root, nas) as browser:
        browser.run_script("location.hash = '#/devices'")
        first_tab, old_url = browser.call_session("GET", "window"), browser.call_session("GET", "url")
        port = urllib.parse.urlsplit(nas.api["url"]).port
        nas.kill_process()
        if not IS_CONTROL:
            with http.server.ThreadingHTTPServer(("127.0.0.1", port), Impostor) as impostor:
                threading.Thread(target=impostor.serve_forever, daemon=True).start()
                second_tab = browser.call_session("POST", "window/new", {"type": "window"})
                browser.call_session("POST", "window", second_tab)
                browser.call_session("POST", "url", {"url": old_url})
                browser.run_script(PLANT_SCRIPT)
                impostor.shutdown()
        nas.start_process("--api", f"127.0.0.1:{port}")
        browser.call_session("POST", "window", {"handle": first_tab})
        browser.wait_for_text(".device-card", "This device")
        require_condition(lambda: browser.run_script("return (await fetch('v1/list')).ok"), "the first tab's access")
        if not IS_CONTROL:
            browser.call_session("POST", "window", second_tab)
            if (result := browser.run_script(ATTACK_SCRIPT)) != [[403, 403], []]:
                return f"the planted script got the statuses and sign-in links {result}"
        return None


run_phone_case(find_violation)
