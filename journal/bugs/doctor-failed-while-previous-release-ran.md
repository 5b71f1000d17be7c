# `doctor` failed while the previous release still ran

- **Found by** the independent test of the operator's tools.
- **Symptom.** It exited with 1, and reported no volumes.
- **Cause.** It requested an endpoint that 0.3.0 lacks.
- **Fix.** That is a warning which advises a restart, and the other checks run.
- **Test.** `cases/volumes/doctor_fails_while_previous_release_runs.py`.
