"""The device applies a phone's edit once, even if it is sent twice, and no repair revives a superseded annotation.

Trigger: the response to an edit is lost, the edit replicates and is superseded, and the device is restored before
the phone returns. Cause: DeliveryReceipt is device-local (Transaction.putLocal), and the replicated revision does
not name its delivery ID. The restored device regains the edit from its peer but not the receipt, so isApplied is
false. --control omits the restore.

Found by: the independent test of phones and access, on bf24f69.
"""


import shutil

from household import start_household, wait_for_convergence, wait_until
from phone_support import ENTER_KEY, IS_CONTROL, run_phone_case, start_phone, write_files

FILE_PATH = "/Devices/laptop/disk/bill.txt"


def find_violation():
    with start_household("laptop", "nas") as (root, laptop, nas):
        write_files(root / "disk", {"bill.txt": "bill"})
        laptop.add_volume(root / "disk")
        wait_for_convergence(nas, laptop)
        with start_phone(root, nas) as phone:
            phone.disconnect_network()
            nas.kill_process()
            shutil.copytree(nas.home, root / "backup")
            nas.start_process()
            wait_for_convergence(nas, laptop)
            phone.connect_network()

            phone.select_entry(FILE_PATH)
            phone.type_keys("#new-tag", "unpaid")
            # The delay makes the disconnection lose the edit's response.
            phone.proxy.response_delay_s = 1
            phone.type_keys("#new-tag", ENTER_KEY)
            if not wait_until(lambda: laptop.stat_path(FILE_PATH)["tags"] == ["unpaid"], 20):
                raise RuntimeError("the edit did not reach the device")
            phone.disconnect_network()
            phone.proxy.response_delay_s = 0
            if phone.count_pending_edits() != 1:
                raise RuntimeError("the edit's response was not lost")
            laptop.edit_entry(FILE_PATH, remove_tags=["unpaid"])
            wait_for_convergence(nas, laptop)

            nas.kill_process()
            if not IS_CONTROL:
                shutil.rmtree(nas.home)
                shutil.copytree(root / "backup", nas.home)
            nas.start_process()
            wait_for_convergence(nas, laptop)
            phone.connect_network()
            phone.wait_for_delivery()
            wait_for_convergence(nas, laptop)
            if tags := laptop.stat_path(FILE_PATH)["tags"]:
                return f"the phone's single edit was applied again after the laptop had removed it: tags={tags}"


run_phone_case(find_violation)
