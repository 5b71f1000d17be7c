# A limited phone could not open a directory from its search results

**Found by.** The independent test of the page, phones and the command line.

**How it showed.** A search found a directory below one that an album links. Opening or downloading it gave `not_found`.

**Cause.** A result has its canonical path, but a path resolved only if the client could see each ancestor.

**Fix.** The exact canonical path of an entry in the scope resolves. Its ancestors, and its paths through other folders, still do not. Since [disk paths are withheld](limited-phone-reads-disk-paths.md), a result has its path through the album instead.

**Cost.** None.

**Test.** `ScopeTest.directoryOfASearchResultOpensByItsPath`.
