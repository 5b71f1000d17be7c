"""A file keeps its tag through many saves with a backup and one temporary name, if scans come between their steps.

Cause: the records of the backup and of the temporary file got a revision from each save, and their histories of four
revisions then lacked the backup's rename and the temporary file's creation.
--control scans only after complete saves.
Found by: the independent test of the operator's tools.
"""

import os
import signal

from disk_support import IS_CONTROL, run_case, start_household, write_file

# "w" writes the temporary file, "b" renames the file to its backup, "r" renames the temporary file, and a space scans.
SCHEDULES = ["wbr wbr wbr wbr wbr wbr"] if IS_CONTROL else ["wb rwb rwb rwb rwb rwb r", "w brw brw brw brw brwbrwb r"]


def apply_steps(directory, steps):
    for step in steps:
        if step == "w":
            write_file(directory / "work")
        elif step == "b":
            (directory / "report").rename(directory / "report~")
        else:
            (directory / "work").rename(directory / "report")


def find_violation():
    with start_household("laptop") as (root, laptop):
        for index, schedule in enumerate(SCHEDULES):
            directory, path = root / f"files-{index}", f"/Devices/laptop/files-{index}/report"
            write_file(directory / "report")
            laptop.add_volume(directory)
            laptop.edit_entry(path, add_tags=["kept"])
            laptop.wait_for_comparison()
            for steps in schedule.split():
                laptop.process.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, laptop.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                apply_steps(directory, steps)
                laptop.process.send_signal(signal.SIGCONT)
                laptop.wait_for_comparison()
            if laptop.stat_path(path)["tags"] != ["kept"]:
                return f'the saved file lacks its tag after "{schedule}"'


run_case(find_violation)
