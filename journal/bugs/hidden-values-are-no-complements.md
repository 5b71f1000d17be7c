# `hidden:true,false` omitted the copy of a hidden file

**Found by.** The independent test of rules.

**Symptom.** With one of two copies hidden, the other matched neither value, so the storage page's list of single copies omitted it.

**Cause.** `hidden:false` tested all copies, and `hidden:true` only the file's own attribute.

**Fix.** Both test all copies. The warning of `copies:1` about hidden files had the same gap.

**Test.** `hidden_true_false_omits_copy_of_hidden_file.py`, `CopyListingTest.copyOfAHiddenFileHasOneValueOfHidden`.
