# Names in `Destination` and in forms were garbled

**Found by** an independent test of uploads.

**Symptom.** A `Destination` in UTF-8 without percent-encoding gave a name such as `Ã©`. A form's file name with a quote was stored with `%22`.

**Cause.** Jetty reads headers as ISO 8859-1. Browsers and curl send a quote in a file name as `%22`, which was not decoded.

**Fix.** A `Destination` that is valid UTF-8 is read as such, and `%22` in a form's file name is a quote. A name that really contains `%22` looks the same in a form, and needs a `PUT`.

**Test.** `WebDavWriteTest.formNameWithAnEscapedQuoteAndDestinationInUtf8AreDecoded`.
