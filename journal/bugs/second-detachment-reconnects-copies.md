# Two copies that were detached in turn were connected again

**Found by** the independent test of the core with real files.

**Symptom.** Two copies shared the annotations of a deleted original, and both were detached. One was tagged and deleted, and the other got its tag.

**Cause.** `Detachment` rejected only the entry's own edges, which led to the original. Once the second copy had left that component, nothing separated the two.

**Fix.** It also rejects an edge to each existing member.

**Cost.** Two records for each such member. Earlier detachments stay as they were written.

**Test.** `ContraryEvidenceTest.copiesThatWereDetachedInTurnStayDetachedFromEachOther`.
