# A renamed sidecar withdrew no date

**Found by** the independent test of the clients.

**Symptom.** A photo kept a date that was removed from its sidecar if both were renamed before the same scan. So it did if its sidecar reached another photo's name through a third name.

**Cause.** A date was withdrawn only from the files at the sidecar's last name.

**Fix.** The files at its new name count too, and a sidecar that describes no file keeps its last state.

**Cost.** None.

**Test.** `cases/content/renamed_sidecar_withdraws_no_date.py`.
