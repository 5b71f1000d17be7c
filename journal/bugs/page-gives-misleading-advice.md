# The page gave advice and buttons that could not work

**Found by** a tester of the web page, in Chromium.

**Symptom.** A retired device was told to use an invitation, which `join` refuses. Errors showed IDs and `--name`. "Verify" and "Accept the changes" were offered on every device. Retired namesakes looked alike.

**Cause.** The retirement text predates reinstatement, errors were shown in the words of the command line, and the other two ignored the host and the ID.

**Fix.** The text names "Reinstate a device". Errors omit the ID and the option, only the host has its buttons, and a retired device shows the start of its ID.

**Test.** `PageAnswersIT.unavailableFileNamesARetirement` and `errorNamesNoId`, and `BackupsIT`.
