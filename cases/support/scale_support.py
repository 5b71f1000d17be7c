"""Shared functions of the scale cases."""

import sys

IS_CONTROL = "--control" in sys.argv[1:]
MAX_REQUEST_ITEMS = 10_000


def create_sparse_file(path, size):
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "wb") as file:
        file.truncate(size)


def list_entries(device, route, **query):
    """Returns the entries of all pages of `route`."""
    entries, cursor = [], {}
    while True:
        page = device.call_api("GET", route, limit=MAX_REQUEST_ITEMS, **query, **cursor)
        entries += page["entries"]
        if not page["next_cursor"]:
            return entries
        cursor = {"cursor": page["next_cursor"]}


def add_tags(device, entry_ids, tags):
    """Adds at most 10 `tags` to each of `entry_ids`."""
    for start in range(0, len(entry_ids), MAX_REQUEST_ITEMS):
        batch = entry_ids[start:start + MAX_REQUEST_ITEMS]
        device.call_api("POST", "edits", {"edits": [{"id": entry_id, "add_tags": tags} for entry_id in batch]})


def restart_device(device, heap_size, processor_count=2):
    device.kill_process()
    device.environment["HOMETREE_JAVA_OPTS"] = f"-Xmx{heap_size} -XX:ActiveProcessorCount={processor_count}"
    device.start_process()


def count_heap_exhaustions(device):
    return device.log_path.read_text().count("OutOfMemoryError")
