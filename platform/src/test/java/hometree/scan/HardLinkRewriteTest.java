package hometree.scan;

import static java.util.Objects.requireNonNull;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.disk.VolumePath;
import hometree.testing.Waiting;
import org.junit.jupiter.api.Test;

/** A write is notified only under the name that it used. */
class HardLinkRewriteTest extends IdentityTestBase {
  @Test
  void writeThatKeepsSizeAndMtimeRenewsTheOtherLink() throws Exception {
    runScript("mkdir a; echo beach > a/photo; touch -d 2019-07-01 a/photo; ln a/photo a/link");
    laptop.faults.reportsWatched = true;
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "hashed");
    scanAndHash(laptop);
    Id version = getContentVersion("a/link");

    runScript("echo hotel > a/photo; touch -d 2019-07-01 a/photo");
    requireNonNull(laptop.faults.listener).onEntryChanged(VolumePath.parse("photo"));

    Waiting.waitUntil(
        "the link has a new content version", () -> !getContentVersion("a/link").equals(version));
  }

  private Id getContentVersion(String path) {
    RecordKey key = RecordKey.ofEntity(getId(laptop, path));
    return requireNonNull(laptop.replica.getSnapshot().findWinner(key)).contentVersion();
  }
}
