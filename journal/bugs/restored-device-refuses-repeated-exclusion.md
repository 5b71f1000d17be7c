# A restored device refused the restrictions that its warning asked for

- **Found by** the independent test of the operator's tools.
- **Cause.** The command line's session had seen the lost `volume exclude`, so its token was ahead of the device. The refusal advised `sync accept-stale`, after which the directory was shared again.
- **Fix.** While a device is restricted, `volume exclude` and `volume edit` ignore the token.
- **Test.** `cases/recovery/restored_device_refuses_repeated_exclusion.py`.
