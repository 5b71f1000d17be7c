"""A request past its heap share gets 429, and no request ends the device (LIM3, DAV1).

Trigger: 64 WebDAV requests list a rule folder of 700,000 photos at once, on a device with 512 MB, whose default heap is
128 MB. It ends with OutOfMemoryError after about 4 minutes on two busy cores. The control sends one such request.

Cause (inferred from the code): WebDavEndpoints.sendProperties reserves nothing from ResourceBudget, and its
NameSequence keeps the row of every entry that it has written, in an array that grows by doubling.
"""
# Expected failure: expected 207 or 429 for each listing
# Attempts: 4

import collections
import http.client
import os
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from household import run_case, start_household
from limits_support import create_memory_directory, write_file
from scale_support import IS_CONTROL, restart_device

FILE_COUNT = 700_000
FILES_PER_DIRECTORY = 500
REQUEST_COUNT = 1 if IS_CONTROL else 64


def find_violation():
    with create_memory_directory() as disk, start_household("small") as (_, small):

        def list_folder(_):
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(small.api["url"]).netloc, timeout=300)
            headers = {"Authorization": f"Bearer {small.api['token']}", "Depth": "1"}
            try:
                connection.request("PROPFIND", "/dav/Photos", headers=headers)
                response = connection.getresponse()
                while response.read(1 << 20):
                    pass
                return response.status
            except (OSError, http.client.HTTPException) as error:
                return type(error).__name__
            finally:
                connection.close()

        for index in range(FILE_COUNT):
            directory = f"{disk}/media/{index // FILES_PER_DIRECTORY}"
            if index % FILES_PER_DIRECTORY == 0:
                os.makedirs(directory)
            write_file(f"{directory}/IMG_{index:06}.jpg")
        small.run_cli("volume", "add", disk / "media", "--name", "media")
        small.call_api("PUT", "folders", {"rule": "kind:photo"}, path="/Photos")
        restart_device(small, "128m")
        small.rescan_volumes()
        with ThreadPoolExecutor(REQUEST_COUNT) as executor:
            results = collections.Counter(executor.map(list_folder, range(REQUEST_COUNT)))
        if set(results) <= {207, 429} and results[207] and small.process.poll() is None:
            return None
        last_line = small.log_path.read_text().strip().rpartition("\n")[2]
        return f"expected 207 or 429 for each listing, got {dict(results)}; the device's last output: {last_line}"


run_case(find_violation)
