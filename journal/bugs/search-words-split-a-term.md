# The translation of search words split a term

- **Found by** the independent test of the fix for [words beside terms](search-words-beside-terms-found-nothing.md). No release had it.
- **Symptom.** In the page, `name:'my photos here.txt'`, `rating:4 stars 2016` and `photos rating:3 to 5` found nothing, although they find files as rules. `under:'/Devices/nas/Home videos' 2016` was refused, and `kind:photo before 2016` was empty instead of naming the remedy.
- **Cause.** The page took the words of a value in single quotes, and those that continue a term, for plain words, and moved them away from it.
- **Fix.** Such a text is not translated.
- **Test.** `SearchWordsTest`.
