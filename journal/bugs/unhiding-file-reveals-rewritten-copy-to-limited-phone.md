# Unhiding a file revealed its rewritten copy to a limited phone

- **Found by** the author of the restrictions on shared annotations, from reading.
- **Symptom.** Below a linked directory, unhiding a file also gave a limited phone a different file that shares its annotations. Unhiding a directory did the same with the files of another, also in rule folders.
- **Cause.** `Scope` read the component's hidden flag, whichever member it had been removed from.
- **Fix.** `InheritedAnnotations` treats such an entry and its subtree as hidden. For a directory, the flag must have been set on that directory, because one that has moved would otherwise vanish.
- **Cost.** A file that was once hidden, moves to another volume and then changes leaves a limited phone until it is hidden and unhidden again.
- **Tests.** `ScopeTest.unhidingAFileDoesNotGrantADifferentOneThatSharesItsFlag` and `unhidingADirectoryDoesNotGrantTheFilesOfAnotherThatSharesItsFlag`.
