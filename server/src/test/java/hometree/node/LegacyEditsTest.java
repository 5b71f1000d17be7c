package hometree.node;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.store.KeyValueStore.Mutation;
import hometree.tree.Conflict;
import hometree.tree.RevisionInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A laptop returns with edits in the form of version 0.1.0, which the NAS has since left. */
class LegacyEditsTest {
  @TempDir Path root;
  private TestHousehold household;
  private Node nas;
  private Node laptop;

  @BeforeEach
  void startHousehold() {
    household = new TestHousehold(root);
    nas = household.startFounder("nas");
    laptop = household.startMember(nas, "laptop");
  }

  @AfterEach
  void stopHousehold() {
    household.close();
  }

  @Test
  void concurrentRuleBecomesOneConflict() {
    Id id = nas.getTree().getEditor().putFolder("/Tax", "tag:initial", List.of());
    waitUntil("the folder arrives", () -> laptop.getTree().getView().find("/Tax") != null);
    laptop.setPaused(true);
    writeOnLaptop(
        RecordKey.ofEntity(id),
        BodyCodec.encodeFolder(Id.NONE, new Folder("Tax", "tag:laptop", List.of())));
    nas.getTree().getEditor().putFolder("/Tax", "tag:nas", List.of("year"));
    nas.getTree().convertLegacyFolderEdits();
    assertThat(listConflicts(nas)).isEmpty();

    laptop.setPaused(false);
    waitUntil("the conflict arrives", () -> !listConflicts(nas).isEmpty());
    Conflict conflict = listConflicts(nas).getFirst();
    RevisionInfo loser = conflict.losers().getFirst();
    assertThat(conflict.winner().value()).isEqualTo("tag:laptop");
    assertThat(loser.value()).isEqualTo("tag:nas");

    laptop
        .getTree()
        .getEditor()
        .resolveConflict(loser.revision(), List.of(conflict.winner().revision()));
    laptop.getTree().convertLegacyFolderEdits();
    assertThat(listConflicts(laptop)).isEmpty();
  }

  @Test
  void ruleThatLosesToARenameBecomesAConflict() {
    Id id = nas.getTree().getEditor().putFolder("/Tax", "tag:initial", List.of());
    waitUntil("the folder arrives", () -> laptop.getTree().getView().find("/Tax") != null);
    laptop.setPaused(true);
    RecordKey key = RecordKey.ofEntity(id);
    writeOnLaptop(key, BodyCodec.encodeFolder(Id.NONE, new Folder("Tax", "tag:laptop", List.of())));
    long editMillis = laptop.getReplica().getSnapshot().findWinner(key).timestamp();
    waitUntil("the clock advances", () -> System.currentTimeMillis() > editMillis);
    nas.getTree().getEditor().putFolder("/Tax", "tag:nas", List.of());
    Body renamed = BodyCodec.encodeFolder(Id.NONE, new Folder("Papers", "tag:initial", List.of()));
    nas.getReplica().write(transaction -> transaction.put(key, renamed));

    laptop.setPaused(false);

    waitUntil("the name and the rule conflict", () -> listConflicts(nas).size() == 2);
    assertThat(listConflicts(nas))
        .filteredOn(conflict -> conflict.winner().value().equals("tag:nas"))
        .flatExtracting(Conflict::losers)
        .extracting(RevisionInfo::value)
        .containsExactly("tag:laptop");
  }

  @Test
  void firstTagFollowsAFileThatMovedMeanwhile() throws IOException {
    for (String name : List.of("first", "second")) {
      nas.getVolumeManager()
          .addVolume(Files.createDirectory(root.resolve(name)), name, false, true);
    }
    Path original = Files.writeString(root.resolve("first/letter"), "text");
    String originalPath = "/Devices/nas/first/letter";
    waitUntil(
        "the file arrives",
        () -> {
          var entry = laptop.getTree().getView().find(originalPath);
          return entry != null && entry.size() == 4;
        });
    laptop.setPaused(true);
    Id id = laptop.getTree().getView().resolve(originalPath).recordId();
    writeOnLaptop(new RecordKey(id, Fields.TAG_PREFIX + "away"), Body.ofText(""));
    laptop.getStore().write(List.of(new Mutation(LegacyAnchors.DONE_KEY, null)), true);
    laptop.close();
    Files.copy(original, root.resolve("second/letter"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.delete(original);
    nas.getVolumeManager().rescanAll();

    household.start("laptop").setPaused(false);

    waitUntil(
        "the tag follows",
        () -> nas.getTree().getView().stat("/Devices/nas/second/letter").tags().contains("away"));
  }

  private void writeOnLaptop(RecordKey key, Body body) {
    laptop.getReplica().write(transaction -> transaction.put(key, body));
  }

  private static List<Conflict> listConflicts(Node node) {
    return node.getTree().getView().listConflicts(10, null).entries();
  }
}
