"""WEB1: an HTML file never has the origin of the page.

Trigger: a browser caches a.html, the file is renamed to a.pdf, and its URL is opened again. --control uses b.html.
Cause: the 304 response replaced the cached sandbox policy with that of a PDF, but not the cached media type.
Found by: the review of the web page's fixes.
"""

from household import start_household
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_owner_browser, write_files


def find_violation():
    with start_household("nas") as (root, nas):
        write_files(root / "docs", {"a.html": "<p>ticket</p>"})
        nas.add_volume(root / "docs")
        file_id = nas.stat_path("/Devices/nas/docs/a.html")["id"]
        with start_owner_browser(root, nas) as browser:
            file_url = browser.run_script("return new URL(arguments[0], location).href", f"v1/content?id={file_id}")
            browser.call_session("POST", "url", {"url": file_url})
            new_name = "b.html" if IS_CONTROL else "a.pdf"
            (root / "docs/a.html").rename(root / "docs" / new_name)
            require_condition(lambda: nas.call_api("GET", "stat", id=file_id)["name"] == new_name, "the rename")
            for url in "about:blank", file_url:
                browser.call_session("POST", "url", {"url": url})
            media_type, origin = browser.run_script("return [document.contentType, origin]")
            if media_type == "text/html" and origin != "null":
                return f"the HTML document has the origin {origin}, expected an opaque one"


run_phone_case(find_violation)
