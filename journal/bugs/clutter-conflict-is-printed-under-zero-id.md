# `conflicts` printed a setting under a zero ID

**Found by** the independent test of clients and connectors, and reproduced by the review of its fixes.

**Symptom.** A conflict of a clutter pattern had the heading `0000000000000000-0: clutter:foo`.

**Cause.** The command printed the ID of any conflict without a name.

**Fix.** It prints "Household" for that ID, as the page does.

**Test.** `cases/rules/clutter_conflict_is_printed_under_zero_id.py`.
