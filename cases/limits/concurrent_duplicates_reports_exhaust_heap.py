"""A request past its heap share gets 429, and no request ends the device (LIM3, B10).

Trigger: a small device (2 cores, 512 MB, so a default heap of 128 MB) holds 1,000,000 files that have not been compared
yet, and 64 requests for `duplicates` are in progress at once. A report takes seconds and goes on after its client has
left, so reloading the page adds up too. With 2.8 million files, 32 requests ended a device with a heap of 256 MB. The
control sends the same requests one after another.

Cause (inferred from the code): ReportEndpoints.sendDuplicates calls UncomparedFiles.countCandidates, whose
CopyCandidates.markEqualFiles and createKeyFilter allocate several percent of the heap for each request, and reserve
nothing from ResourceBudget.
"""
# Expected failure: expected 200 or 429 for each report
# Attempts: 4

import collections
import http.client
import os
from concurrent.futures import ThreadPoolExecutor

from household import run_case, start_household
from limits_support import create_memory_directory, get_status, poll_until, write_file
from scale_support import IS_CONTROL, restart_device

FILE_COUNT = 1_000_000
FILES_PER_DIRECTORY = 500
REQUEST_COUNT = 64


def find_violation():
    with create_memory_directory() as disk, start_household("nas", "small") as (_, nas, small):

        def request_report(_):
            try:
                return small.send_request("GET", "duplicates")[0]
            except (OSError, http.client.HTTPException) as error:
                return type(error).__name__

        restart_device(small, "128m")
        for index in range(FILE_COUNT):
            directory = f"{disk}/media/{index // FILES_PER_DIRECTORY}"
            if index % FILES_PER_DIRECTORY == 0:
                os.makedirs(directory)
            write_file(f"{directory}/{index}.pdf", size=1 + index * 7919 % 400_000)
        nas.add_volume(disk / "media")
        if not poll_until(lambda: get_status(small)["file_count"] == FILE_COUNT, 120):
            raise RuntimeError("the small device did not receive the files")
        nas.kill_process()
        with ThreadPoolExecutor(1 if IS_CONTROL else REQUEST_COUNT) as executor:
            results = collections.Counter(executor.map(request_report, range(REQUEST_COUNT)))
        print(dict(results))
        if set(results) <= {200, 429} and results[200] and small.process.poll() is None:
            return None
        last_line = small.log_path.read_text().strip().rpartition("\n")[2]
        return f"expected 200 or 429 for each report, got {dict(results)}; the device's last output: {last_line}"


run_case(find_violation)
