# An imported edit kept the refusal of another phone

Found by the independent test of phones.

**Symptom.** A phone without limits never sent an edit that a limited one had exported after its refusal.

**Cause.** The export kept `error`.

**Fix.** The import removes it, which also covers earlier exports.

**Test.** `imported_refused_edit_is_never_sent.py`.
