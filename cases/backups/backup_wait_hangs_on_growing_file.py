"""`backup wait` ends once every file has a current copy, or exits with status 3 if nothing can be copied for 10 s
(BAK1).

Trigger: a large file keeps growing, as a recording or a virtual machine's disk does. Every download of it is abandoned.
`backup wait` never ends, and neither it nor `backup list` gives a cause.

Cause (inferred): Fetcher.runQueue reports no problem for REVISION_CHANGED, and BackupCommand.canProgress counts every
reachable backup without a problem as progressing.
"""

import threading

from backups_support import SOURCE, VAULT, list_backups, run_backup_wait, start_laptop_and_nas
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, _, docs = start_laptop_and_nas(fixture, {"letter.txt": "a letter", "recording.wav": "r" * (40 << 20)})
    stop_event = threading.Event()

    def append_samples():
        with open(docs / "recording.wav", "ab", buffering=0) as recording:
            while not IS_CONTROL and not stop_event.wait(0.02):
                recording.write(bytes(1000))

    writer = threading.Thread(target=append_samples)
    writer.start()
    fixture.callback(writer.join)
    fixture.callback(stop_event.set)
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)

    status = run_backup_wait(laptop, timeout_s=120)
    if status == 0 and not list((fixture.root / "vault").glob("Backups/*/current/recording.wav")):
        return "expected status 0 from backup wait only with a copy of recording.wav, got status 0 without one"
    if status not in ((0,) if IS_CONTROL else (0, 3)):
        backup = list_backups(laptop)[0]
        return (
            f"expected backup wait to exit with 0 or 3, got {status or 'no exit within 120 s'}, with "
            f"{backup['missing_count']} missing file and the problem {backup['problem']}"
        )


run_case(find_violation)
