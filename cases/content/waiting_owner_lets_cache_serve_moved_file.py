"""No cache serves the previous bytes of a file whose connected owner sees that it has left its path.

The NAS is restored from a backup while the desktop is off, so its volume waits. A file is then renamed and rewritten.
`VerifiedFiles.hasChangedOnDisk` takes an absent path for an absent disk, the NAS answers `owner_unreachable`, and the
laptop falls back to its cache. `--control` omits the rename, and gets 409.
"""
from core_support import IS_CONTROL, create_volume
from household import run_case, start_household, wait_for_convergence, wait_until
from unscanned_support import restore_with_lost_edit


def find_violation():
    with start_household("nas", "laptop", "desktop", heap_size="256m") as (root, nas, laptop, desktop):
        file_id = create_volume(nas, root / "docs", ["draft.txt", "unchanged.txt"])["draft.txt"]
        wait_for_convergence(nas, laptop, desktop)
        previous_response = (200, b"draft.txt")
        assert wait_until(lambda: laptop.send_request("GET", "content", id=file_id) == previous_response)
        restore_with_lost_edit(root, nas, laptop, desktop, "/Devices/nas/docs/unchanged.txt")

        file = root / "docs" / "draft.txt"
        if not IS_CONTROL:
            file = file.rename(file.with_name("final.txt"))
        file.write_text("the corrected text")
        # An owner that is slow to answer also lets the cache serve, so one other response suffices.
        if not wait_until(lambda: laptop.send_request("GET", "content", id=file_id) != previous_response, 10):
            return "with the owner connected, the laptop returns the previous bytes with 200"


run_case(find_violation)
