# Search words beside terms found nothing

- **Found by** the independent test of the web page.
- **Symptom.** `july 2016 rating:4`, `july 2016 #tag` and `St. Ives 2017` found no photo, although each half did.
- **Cause.** One token that was not a plain word ended the translation of dates and kinds.
- **Fix.** Words may have dots. Terms whose meaning does not depend on their neighbours are kept beside the translation.
- **Test.** `TimelineIT`, online and offline.
