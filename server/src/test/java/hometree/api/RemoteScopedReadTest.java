package hometree.api;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.replica.Replica;
import hometree.tree.identity.Edges;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A limited client's reads through a device whose replica is behind the file's owner. */
class RemoteScopedReadTest extends PairedClientFixture {
  @Test
  void newVersionIsServedOnlyOnceItsRecordHasArrived(@TempDir Path home) throws Exception {
    Path story = disk.resolve("family/kids/story.txt");
    Path copy = Files.copy(story, disk.resolve("secret.txt"), StandardCopyOption.COPY_ATTRIBUTES);
    owner.send("POST", "/v1/volumes/rescan", "").requireJson();
    Id storyId = Id.parse(getId(STORY_FILE));
    Id copyId = Id.parse(getId(VOLUME + "/secret.txt"));
    linkFile(owner, "/secret-gifts", VOLUME + "/music/song.mp3").requireJson();
    device
        .node()
        .getReplica()
        .write(transaction -> Edges.connectEntries(transaction, storyId, copyId));
    Files.delete(story);
    owner.send("POST", "/v1/volumes/rescan", "").requireJson();

    try (TestDevice laptop = device.enrolDevice(home, "laptop")) {
      Replica replica = laptop.node().getReplica();
      var vector = device.node().getReplica().getSnapshot().getVector();
      waitUntil(
          "the laptop is ready",
          () -> replica.getSnapshot().covers(vector) && !laptop.node().getStatus().recovering());
      TestClient client = laptop.getClient();
      String url =
          client
              .sendJson("PUT", "/v1/lan", "{'listen':'127.0.0.1:0'}")
              .requireJson()
              .at("/urls/0")
              .asText();
      String token =
          client
              .sendJson("POST", "/v1/lan/clients", "{'name':'tablet','folders':['/secret-gifts']}")
              .requireJson()
              .path("token")
              .asText();
      try (HttpClient http = laptop.createTlsClient()) {
        TestClient tablet = new TestClient(http, url, Map.of()).withToken(token);
        String target = "/v1/content?id=" + copyId;
        String songTarget = "/v1/content?path=/secret-gifts/song.mp3";
        waitUntil("the unchanged copy is readable", () -> tablet.get(target).getStatus() == 200);

        Semaphore applyPermit = new Semaphore(0);
        replica.environment.applyExecutor().execute(applyPermit::acquireUninterruptibly);
        try {
          waitUntil("the apply thread is blocked", applyPermit::hasQueuedThreads);
          Files.writeString(copy, "salary");
          Files.writeString(disk.resolve("music/song.mp3"), "remix");
          owner.send("POST", "/v1/volumes/rescan", "").requireJson();
          tablet.get(songTarget).assertProblem(503, "replica_behind");
          tablet.get(target).assertProblem(503, "replica_behind");
        } finally {
          applyPermit.release();
        }
        waitUntil("the rewritten copy is refused", () -> tablet.get(target).getStatus() == 404);
        assertThat(tablet.get(songTarget).getText()).isEqualTo("remix");
      }
    }
  }
}
