# The comparison of copies filled the page cache

**Found by.** The phone benchmark's scenario `home`.

**Symptom.** A warm NAS with 2 GiB read 487 MB from its disk in 43 s.

**Cause.** Suspected, not verified: each hashed file stayed in the page cache, and displaced the mapped index.

**Fix.** On Linux the comparer drops the pages that it has read. That also drops those of a file that another program had just used, and cost about a quarter more processor time on small files in one run.

**Test.** `comparison_fills_page_cache.py`.
