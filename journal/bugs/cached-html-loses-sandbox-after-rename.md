# A cached HTML file lost its sandbox after a rename to `.pdf`

**Found by** the review of the web page's fixes.

**Symptom.** Opened again in a tab of its own, it was an HTML document with the origin of the page, in Chromium and Firefox. It ran no script.

**Cause.** A rename keeps the entity tag. The 304 response replaced the cached policy with that of a PDF, which has no sandbox, while the browser kept the cached media type.

**Fix.** A 304 response has no policy, so the cache keeps the one that belongs to its media type.

**Cost.** None. Such a tab shows the old media type until a forced reload, as before.

**Test.** `cases/access/cached_html_loses_sandbox_after_rename.py`.
