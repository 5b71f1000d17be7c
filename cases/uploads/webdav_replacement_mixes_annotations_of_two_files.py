"""Two WebDAV replacements give each of two files the other one's tags.

Promise (docs/uploads.md#camera-apps-and-webdav, UPL4, A3): a replaced file keeps its ID and annotations, and an
annotation never lands on an unrelated file.

Trigger: a sync replaces page1.pdf by the content of page2.pdf, and page2.pdf by new content, as after a page is removed
and the rest renumbered. page2.pdf then has the tag of page1.pdf, with which it never shared a name or content.
`--control` gives both files new content.

Cause (inferred): the upload tells the scanner only which paths to examine. That finds a replaced file whose content is
at another name, and lets both share their annotations (docs/matching.md), although the host itself made both saves.
"""
# Expected failure: expected the tags [['page1.pdf'], ['page2.pdf']] on ['page1.pdf', 'page2.pdf']

import time

from household import wait_until
from network_support import IS_CONTROL, run_case
from uploads_support import VOLUME, require_webdav, start_nas

NAMES = ["page1.pdf", "page2.pdf"]


def find_violation(fixture):
    nas, _ = start_nas(fixture)
    for name, content in zip(NAMES, [b"page one", b"page two!"]):
        require_webdav(nas, "PUT", name, content)
        nas.edit_entry(f"{VOLUME}/{name}", add_tags=[name])
    time.sleep(2)
    for name, content in zip(NAMES, [b"a new page" if IS_CONTROL else b"page two!", b"page three"]):
        require_webdav(nas, "PUT", name, content)

    def read_tags():
        return [nas.stat_path(f"{VOLUME}/{name}")["tags"] for name in NAMES]

    expected_tags = [[name] for name in NAMES]
    if wait_until(lambda: read_tags() != expected_tags, 8):
        return f"expected the tags {expected_tags} on {NAMES}; got {read_tags()}"


run_case(find_violation)
