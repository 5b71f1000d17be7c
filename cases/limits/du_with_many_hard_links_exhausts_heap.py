"""LIM3 and LIM4: a request past its share of the heap waits or gets 429, and a heap of 256 MB holds 30 million files.

Trigger: a volume has two rsnapshot generations of 200,000 files, which are hard links of each other. 12 concurrent
`du` requests, for any directory, end the process with OutOfMemoryError. With 400,000 pairs, 4 requests do, and each
`du` of a directory of 1,000 files takes 1.5 to 4 s.

Cause (inferred from the code and the control): for each request, the constructor of StorageRows, which UsageMeter
calls, builds a HashMap with an Id and an IntArrayList for every link group of the household. That is about 180 bytes
per group, whatever the path, and ReportEndpoints.sendDiskUsage reserves nothing for it. --control creates separate
files instead of links.
"""
# Expected failure: expected 200 or 429 and a running device
# Attempts: 4

import concurrent.futures
import os
import time

from household import run_case, start_household
from scale_support import IS_CONTROL, count_heap_exhaustions, create_sparse_file

PAIR_COUNT = 200_000
REQUEST_COUNT = 12
FILES_PER_DIRECTORY = 1000


def create_generations(volume):
    for index in range(PAIR_COUNT):
        relative_path = f"album{index // FILES_PER_DIRECTORY}/photo{index}.jpg"
        first_path, second_path = volume / "daily.0" / relative_path, volume / "daily.1" / relative_path
        create_sparse_file(first_path, 5_000_000 + index)
        if IS_CONTROL:
            create_sparse_file(second_path, 6_000_000 + index)
        else:
            second_path.parent.mkdir(parents=True, exist_ok=True)
            os.link(first_path, second_path)


def request_disk_usage(device):
    try:
        return device.send_request("GET", "du", path="/Devices/nas/backup/daily.0/album0", limit=1)[0]
    except OSError as error:
        return type(error).__name__


def find_violation():
    with start_household("nas", heap_size="256m") as (root, nas):
        create_generations(root / "backup")
        nas.add_volume(root / "backup")
        with concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as executor:
            statuses = set(executor.map(request_disk_usage, [nas] * REQUEST_COUNT))
        time.sleep(1)
        if 200 not in statuses or not statuses <= {200, 429} or nas.process.poll() is not None:
            return (
                f"{REQUEST_COUNT} concurrent du requests: expected 200 or 429 and a running device, got {statuses}, "
                f"exit status {nas.process.poll()} and {count_heap_exhaustions(nas)} OutOfMemoryError"
            )


run_case(find_violation)
