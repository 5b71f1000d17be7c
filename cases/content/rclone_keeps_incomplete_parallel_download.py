"""A download is complete, or it fails.

The device refuses a delayed range of rclone's parallel download, because another file has taken the path. rclone 1.60
has already written the last range, so its retry takes the file for complete. --control leaves the file alone.

Found by: the test of the fix for spliced files.
"""

# Expected failure: rclone exited with 0, but its copy has a hole

from household import run_case, start_household
from rclone_splices_files_at_one_path import FILE_BYTES, STREAM_COUNT, copy_with_fault, rename_over_file


def find_violation():
    with start_household("nas") as (root, nas):
        nas.add_volume(root / "media")
        download = FILE_BYTES, STREAM_COUNT, "delay", FILE_BYTES // 2
        if 0 in copy_with_fault(nas, root / "media" / "film", rename_over_file, *download, ignores_times=False):
            return "rclone exited with 0, but its copy has a hole"


run_case(find_violation)
