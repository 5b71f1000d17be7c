# Unhiding a file reveals its rewritten copy to a limited phone (open)

- **Found by** the author of the restrictions on shared annotations, from reading.
- **Symptom.** Below a linked directory, unhiding a file also gives a limited phone a different file that shares its annotations.
- **Cause.** `Scope.addDescendants` reads the component's hidden flag without `InheritedAnnotations`. No fix was attempted.
- **Test.** The case of this name, expected to fail.
