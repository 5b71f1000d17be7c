# Dismissing a missing file deleted an album

**Found by** the independent test of the core.

**Symptom.** An album that a concurrent link had kept vanished on every device when that link's file was dismissed.

**Cause.** Survival was derived from the current links, so each writer of a link had to remember to cancel the deletion.

**Fix.** `FolderSurvival` looks at what each request wrote, and adds the property `edited` to each live record of the folder. A deletion that has not seen that marker does not take effect, and no later removal of a link changes this.

**Rejected.** Deriving survival from the marker alone: version 0.2.0 wrote none, so its surviving albums would vanish at the upgrade.

**Cost.** One more revision per request that links, or that changes a rule or grouping.

**Test.** `ConcurrentFoldersTest.dismissingTheLinkThatKeptAnAlbumKeepsTheAlbum`, and its 100 random histories.
