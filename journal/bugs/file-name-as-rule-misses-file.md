# A file's name as a rule missed the file

**Found by** the independent test of the core.

**Symptom.** A search for `Budget -final.markdown` or `backup -old.001` omitted that file.

**Cause.** `PastedName` recognized a name only by an extension of at most 7 characters that starts with a letter. Otherwise a dash negates the next word.

**Fix.** Text with a longer extension, or one of three digits, also matches the files of exactly that name.
A search with a negation and no keyed term also matches the entry whose whole name is its text, such as `Budget -final`.

So does the rule of a folder or a report. Folders are merged by the rule without that name, because `a -b` and `-b a` would otherwise split. A merged folder adds the name of its first record only.

**Cost.** A stored rule such as `backup -old.001` or `Budget -final` now also lists the files of exactly that name.

**Test.** `SearchTest.pastedNameFindsItsFile`, `nameWithANegationAndNoExtensionFindsItsFile`, `nameWithANegationFindsItsDirectory` and `nameWithANegationAndNoExtensionFindsItsFileInAFolder`.
