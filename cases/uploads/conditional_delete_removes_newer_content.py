"""A DELETE with If-Match removes content that another client has written since, and both requests succeed.

Promise (docs/uploads.md, UPL4): preconditions are checked.

Trigger: a PUT and a DELETE of one file carry the same entity tag and overlap in time, here on two members. In either
order the second must get 412. The new content becomes a version without notice. `--control` sends one after the other.

Cause (confirmed): WebDavWriteEndpoints.deleteEntry and transferEntry compare If-Match only with the tree of the member
that takes the request, and discard checkIfMatch's result. Only Operation.Write carries a version to the host.
"""
# Expected failure: expected exactly one of two requests with one entity tag to succeed

import random
import time
from concurrent.futures import ThreadPoolExecutor

from household import wait_for_convergence
from network_support import IS_CONTROL, run_case
from uploads_support import format_url, require_webdav, send_request, send_webdav, start_nas_and_laptop

ATTEMPT_COUNT = 40


def find_violation(fixture):
    nas, laptop, _ = start_nas_and_laptop(fixture)
    success_counts = []
    with ThreadPoolExecutor(1) as executor:
        for attempt in range(ATTEMPT_COUNT):
            name = f"list{attempt}.txt"
            require_webdav(laptop, "PUT", name, b"first")
            headers = {"If-Match": send_request(laptop, "HEAD", format_url(name))[2]["ETag"]}
            replacement = executor.submit(send_webdav, nas, "PUT", name, b"second", headers)
            if IS_CONTROL:
                replacement.result()
                wait_for_convergence(nas, laptop)
            time.sleep(random.uniform(0, 0.02))
            responses = [send_webdav(laptop, "DELETE", name, headers=headers), replacement.result()]
            success_counts.append(sum(status < 300 for status, _ in responses))
    if set(success_counts) != {1}:
        return (
            f"expected exactly one of two requests with one entity tag to succeed; in {ATTEMPT_COUNT} pairs both did "
            f"{success_counts.count(2)} times, and neither {success_counts.count(0)} times"
        )


run_case(find_violation)
