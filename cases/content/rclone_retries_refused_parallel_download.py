"""A refused range of a parallel download never gets bytes of another file, and `--ignore-times` completes the download.

The device refuses a delayed range, because another file has taken the path. rclone 1.60 has already written the last
range, so without that option its retry compares the sizes and requests nothing. See journal/torn-and-resumed-reads.md.
--control leaves the file alone.

Found by: the test of the fix for spliced files.
"""

from client_support import IS_CONTROL
from household import run_case, start_household
from rclone_splices_files_at_one_path import FILE_BYTES, STREAM_COUNT, copy_with_fault, rename_over_file


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        nas.add_volume(root / "media")
        download = rename_over_file, FILE_BYTES, STREAM_COUNT, "delay", FILE_BYTES // 2
        if copy_with_fault(nas, root / "media/default", *download, ignores_times=False) >= set(b"ab"):
            return "rclone's copy has bytes of two files"
        byte_values = copy_with_fault(nas, root / "media/repeated", *download)
        if byte_values != set(b"a" if IS_CONTROL else b"b"):
            return f"with --ignore-times, rclone's copy has the byte values {byte_values}"
    return None


run_case(find_violation)
