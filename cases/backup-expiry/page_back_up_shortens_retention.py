"""BAK4: a version stays for the retention that was chosen for its backup.

Trigger: a directory is backed up with `--keep-days 3650`. Its details in the host's page still offer "Back up", and the
dialog does not say that a backup exists. Confirming it unchanged cuts the retention to 30 days without a warning, so
all older versions are due to expire. The same request from the command line, without --keep-days, keeps 3,650.

Cause (confirmed by the control): openAddBackupDialog in pages/backup-dialogs.js fills in 30 and always sends keep_days.
--control repeats `backup add` instead.
"""
# Expected failure: expected 3650 days

import time

from household import start_household
from phone_support import IS_CONTROL, run_phone_case, start_owner_browser
from user_support import VAULT, add_backup, write_photos

KEEP_DAYS = 3650


def find_violation():
    with start_household("nas") as (root, nas):
        write_photos(root / "files/papers", 2)
        nas.add_volume(root / "files")
        (root / "vault").mkdir()
        nas.run_cli("volume", "add", root / "vault", "--name", "vault", "--managed")
        source = "/Devices/nas/files/papers"
        add_backup(nas, source, "--keep-days", str(KEEP_DAYS))
        dialog_text = ""
        if IS_CONTROL:
            nas.run_cli("backup", "add", source, "--to", VAULT)
        else:
            with start_owner_browser(root, nas) as browser:
                browser.open_view("files", path=source)
                browser.wait_for_text(".details-content:not([inert]) h2", "papers")
                if any("Back up" in text for text in browser.get_texts(".details button")):
                    browser.click_element(".details button", "Back up")
                    browser.wait_for_text("dialog", "Cancel")
                    dialog_text = browser.get_text("dialog")
                    browser.click_element("dialog button.primary")
                time.sleep(3)
        actual_days = nas.call_api("GET", "backups")["backups"][0]["keep_days"]
        if actual_days != KEEP_DAYS:
            return f"retention after the dialog {dialog_text!r}: expected {KEEP_DAYS} days, got {actual_days}"


run_phone_case(find_violation)
