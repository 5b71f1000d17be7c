"""One wrong digit in `recovery-key confirm FINGERPRINT` makes a device refuse the household's key for good.

Promise: "Trust a key that has not arrived, or choose among several: `recovery-key confirm FINGERPRINT`, from the first
line of its file", and "`device retire NAME --recovery-key FILE` on any of your devices" (docs/guides/stolen-device.md).
Trigger: the last of the 32 digits is mistyped, although the right key has been announced to the device.
Cause: RecoveryService.confirmKey trusts any well-formed fingerprint, which has no check digits, and each way to change
a trusted key needs that key's file, which does not exist.
--control types the fingerprint correctly.
"""

from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    desktop, key_path = fixture.start_device("desktop"), fixture.root / "hometree-recovery-key"
    nas = fixture.start_device("nas", desktop)
    desktop.run_cli("recovery-key", "create", key_path)
    wait_for_convergence(desktop, nas)
    fingerprint = key_path.read_text().splitlines()[0].split()[-1]
    mistyped = fingerprint[:-1] + ("1" if fingerprint.endswith("0") else "0")
    nas.run_cli("recovery-key", "confirm", fingerprint if IS_CONTROL else mistyped, check=False)

    attempts = [
        nas.run_cli("recovery-key", "confirm", fingerprint, *options, check=False)
        for options in ([], ["--replace", key_path])
    ]
    expulsion = nas.run_cli("device", "retire", "desktop", "--recovery-key", key_path, check=False)
    if expulsion.returncode:
        errors = [result.stderr.strip() for result in (*attempts, expulsion)]
        return f"the right fingerprint is refused after a mistyped one, and so is the key: {errors}"
    return None


run_case(find_violation)
