# hometree does not start for a Windows profile outside the code page

- **Found by** the first run under Wine, for the user `Büro 日本`.
- **Symptom.** `init` failed with `UnsatisfiedLinkError`.
- **Cause.** The JVM passes a library's path in the ANSI code page, and both the cache and the temporary directory are in the profile.
- **Fix.** For such a path, `LibraryCache` unpacks beside the jars, whose path must fit already.
- **Rejected.** `%ProgramData%` and `%PUBLIC%`, where another user could plant a library.
- **Cost.** Such a user needs a writable installation directory, or an ASCII `XDG_CACHE_HOME`.
- **Test.** `WindowsIT.initSucceedsWithAProfileOutsideTheCodePage`, under Wine. It sets the state, cache and temporary directories, and does not run the service.
