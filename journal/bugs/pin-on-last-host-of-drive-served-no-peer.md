# A pin on the last host of a drive served no peer

- **Found by** the independent test of the operator's tools.
- **Symptom.** A laptop was refused a photo of an unplugged drive, although the drive's last host had pinned it and was connected.
- **Cause.** The host was asked only as the owner.
- **Fix.** After its refusal it is asked as a holder, as it already was for a backup. Refusing a file of an unplugged drive takes one more round trip.
- **Test.** `cases/volumes/pin_on_last_host_of_drive_serves_no_peer.py`.
