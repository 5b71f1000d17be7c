# A limited phone's link revealed a file outside its folders

- **Found by** the independent test of phones and access.
- **Symptom.** A phone linked its own blank form into its album. The album listed the private, filled-in form that shared annotations with it, and the phone could read that.
- **Cause.** `ScopedView.authorizeEdit` tested the named member, but an edit applies to the component, and an album lists its primary member. A tag and a rule folder had the same effect.
- **Fix.** The edit gets 403 if the component has a shown member outside the scope, unless that is a compared copy and not the primary member.
- **Rejected.** Listing the member that holds the link leaves tags and rules open, and a link is written to whichever member had that field before.
- **Cost.** A limited phone cannot annotate such a file until someone runs `detach`.
- **Limit.** An annotation that was allowed because the outside member was a compared copy stays shared if that copy is rewritten later.
- **Tests.** `ScopeTest.refusesAnEditThatAnotherFileOutsideTheScopeWouldShare` and `copyOutsideTheScopePreventsEditsOnlyIfAnAlbumWouldListIt`.
