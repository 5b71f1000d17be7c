# UPnP failed on chunked responses

- **Found by** the independent test of home routers.
- **Symptom.** `remote enable` said that no router answers.
- **Cause.** portmapper took the chunk sizes for part of the XML.
- **Fix.** The JDK's HTTP client reads the responses. Of several connection services, the connected one is used.
- **Test.** `cases/away/upnp_fails_with_chunked_responses.py`.
