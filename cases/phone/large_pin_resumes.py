"""A pinned 2 GB video resumes where it was interrupted, needs little memory, and has the right bytes offline.

Trigger: the browser is killed and the file is renamed; later the link is cut. --control omits the interruptions.
Cause: a file was stored in one step, after its last byte.
"""

# Needs idle cores: a starved browser collects its garbage later.

import os
import random
import signal
import time
from pathlib import Path

from household import start_household
from phone_support import IS_CONTROL, Phone, require_condition, run_phone_case, start_phone

SIZE = (2 << 30) + 12_345
MARKER_INTERVAL = 1_000_003
MAX_MEMORY_GROWTH = 300_000_000
LENGTH_SCRIPT = """
const { readStoredLengths } = (await import(new URL("main.js", location))).modules["offline/file-pieces.js"];
return Math.max(0, ...(await readStoredLengths()).values());
"""
RECORD_RANGES_SCRIPT = """
const send = fetch;
window.ranges = [];
window.fetch = (url, options) => {
  if (url.includes("v1/content")) ranges.push(options?.headers?.Range);
  return send(url, options);
};
"""
READ_SCRIPT = """
const [url, offsets] = arguments;
const texts = [];
for (const offset of offsets)
  texts.push(await (await fetch(url, { headers: { Range: `bytes=${offset}-${offset + 9}` } })).text());
return texts;
"""


def measure_memory(process_id: int) -> int:
    """Returns the anonymous and shared resident bytes of a process and its descendants."""
    try:
        directory = Path(f"/proc/{process_id}")
        lines = (directory / "status").read_text().splitlines()
        child_ids = [int(text) for path in directory.glob("task/*/children") for text in path.read_text().split()]
    except OSError:
        return 0
    own_bytes = sum(int(line.split()[1]) << 10 for line in lines if line.startswith(("RssAnon", "RssShmem")))
    return own_bytes + sum(map(measure_memory, child_ids))


def wait_for_length(phone: Phone, length: int, memory_samples: list[int]) -> None:
    def is_stored() -> bool:
        memory_samples.append(measure_memory(phone.browser_process_id))
        time.sleep(0.2)
        return phone.run_script(LENGTH_SCRIPT) >= length

    require_condition(is_stored, f"{length} stored bytes", 600)


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        (root / "disk/trip").mkdir(parents=True)
        offsets = [*range(0, SIZE - 20, MARKER_INTERVAL), SIZE - 10]
        with open(root / "disk/trip/a.bin", "wb") as file:
            for offset in offsets:
                os.pwrite(file.fileno(), b"%010d" % offset, offset)
        nas.add_volume(root / "disk")
        file_id = nas.stat_path("/Devices/nas/disk/trip/a.bin")["id"]
        with start_phone(root, nas) as phone:
            memory_samples = [measure_memory(phone.browser_process_id)]
            phone.proxy.bytes_per_second = 200_000
            phone.pin_directory("/Devices/nas/disk/trip")
            wait_for_length(phone, 1, memory_samples)
            if not IS_CONTROL:
                os.kill(phone.browser_process_id, signal.SIGKILL)
                phone.proxy.set_connected(False)
                (root / "disk/trip/a.bin").rename(root / "disk/trip/b.bin")
                nas.rescan_volumes()
                phone.restart_browser("#/pins")
                phone.run_script(RECORD_RANGES_SCRIPT)
                first_length = phone.run_script(LENGTH_SCRIPT)
                phone.proxy.bytes_per_second = 50_000_000
                phone.connect_network()
                wait_for_length(phone, 100_000_000, memory_samples)
                phone.disconnect_network()
                phone.run_script("await navigator.locks.request('pins', () => null)")
                expected_ranges = [f"bytes={first_length}-", f"bytes={phone.run_script(LENGTH_SCRIPT)}-"]
                phone.connect_network()
            phone.proxy.bytes_per_second = None
            wait_for_length(phone, SIZE, memory_samples)
            phone.wait_for_text("#readiness", "Ready for your trip")
            if not IS_CONTROL and (ranges := phone.run_script("return [...new Set(ranges)]")) != expected_ranges:
                return f"the phone requested {ranges}, expected {expected_ranges}"
            phone.disconnect_network()
            url = f"v1/content?id={file_id}&revision={nas.call_api('GET', 'stat', id=file_id)['revision']}"
            sample = [*offsets[:3], *random.Random(1).sample(offsets, 50), offsets[-1]]
            if (texts := phone.run_script(READ_SCRIPT, url, sample)) != [f"{offset:010d}" for offset in sample]:
                return f"the stored file has {texts} at the offsets {sample}"
            phone.click_element(".pin button", "Unpin")
            require_condition(lambda: phone.run_script(LENGTH_SCRIPT) == 0, "the deletion of the pieces")
            growth = max(memory_samples) - memory_samples[0]
            print(f"the browser's memory grew from {memory_samples[0] >> 20} MiB by {growth >> 20} MiB")
            if growth <= 0:
                raise RuntimeError(f"the measurement of the memory is broken: {memory_samples[:5]}")
            if growth > MAX_MEMORY_GROWTH:
                return f"the browser's memory grew by {growth} bytes, expected at most {MAX_MEMORY_GROWTH}"
            return None


run_phone_case(find_violation)
