# A read went back to an older cached version

**Found by.** The independent test of clients and connectors.

**Symptom.** During a backlog a client read version 2 from the owner. The owner stopped, and the same client read version 1.

**Cause.** A read without the owner served the listed revision, and nothing remembered that a newer one had been served.

**Fix.** `UnlistedRevisions` stores each revision that an owner served ahead of replication. The cache, holders and copies are asked for that one.
Putting it into the session token was rejected: every request of the session would fail until the owner returned. Another device that has seen neither the revision nor its bytes can still serve its listed version.

**Cost.** One synced write for each read of a version that is not listed yet.

**Test.** `ContentReadTest.readWithoutOwnerDoesNotGoBackToTheListedVersion`.
