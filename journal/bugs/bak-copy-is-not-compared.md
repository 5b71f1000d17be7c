# `thesis.docx.bak` was never compared with `thesis.docx`

**Found by** a tester of the web page, in Chromium.

**Symptom.** Both counted as single copies.

**Cause.** They differ in kind, and a plain copy has another mtime, so neither was nominated.

**Fix.** A `bak`, `backup`, `old` or `orig` file has the kind of its name without that extension. Nominating it with every file of its size also read unrelated files.

**Cost.** A nomination reads the names of such files.

**Test.** `ReportTest.nominatesABackupNameByTheKindOfItsOriginal`.
