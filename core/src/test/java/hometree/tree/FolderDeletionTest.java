package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderDeletionTest extends TreeFixture {
  private final Id linked = createFile(volume, "linked.jpg");
  private final Id late = createFile(volume, "late.jpg");
  private final Id album = editor.createFolder("/Trip", "ext:pdf", List.of());
  private final Id day = editor.createFolder("/Trip/Day 1", "", List.of());

  @BeforeEach
  void deleteAlbum() {
    createFile(volume, "ticket.pdf");
    editor.addLinks("/Trip", List.of(linked));
    editor.addLinks("/Trip/Day 1", List.of(linked));
    editor.deleteFolder("/Trip");
  }

  @Test
  void restoringBringsBackTheRuleLinksAndSubfolders() {
    assertThat(listNames("/")).containsExactly("Devices");
    assertThat(statEntry(linked).links()).isEmpty();
    assertThat(listDeletedPaths()).containsExactly("/Trip");

    editor.restoreFolder(album);

    assertIsComplete("/Trip");
    assertThat(listDeletedPaths()).isEmpty();
    assertRefused(ErrorCode.NOT_FOUND, "no deleted folder", () -> editor.restoreFolder(album));
  }

  @Test
  void aSubfolderThatWasDeletedEarlierStaysDeleted() {
    editor.restoreFolder(album);
    editor.deleteFolder("/Trip/Day 1");
    editor.deleteFolder("/Trip");
    assertThat(listDeletedPaths()).containsExactlyInAnyOrder("/Trip", "/Trip/Day 1");

    editor.restoreFolder(album);

    assertThat(listNames("/Trip")).containsExactly("linked.jpg", "ticket.pdf");
  }

  @Test
  void mergedFoldersAreRestoredTogetherButANewFolderIsEmpty() {
    editor.createFolder("/Trip", "", List.of());
    assertThat(listNames("/Trip")).isEmpty();
    linkConcurrently(create(BodyCodec.encodeFolder(Id.NONE, new Folder("trip", "", List.of()))));
    Id deleted = editor.deleteFolder("/Trip");
    assertThat(listDeletedPaths()).hasSize(2);

    editor.restoreFolder(deleted);

    assertThat(listNames("/Trip")).containsExactly("late.jpg");
  }

  @Test
  void keepingAConcurrentRenameKeepsTheContent() {
    Id deletion = findWinnerId(album);
    Id rename = renameConcurrently();

    editor.resolveConflict(rename, List.of(deletion));

    assertIsComplete("/Italy");
  }

  @Test
  void keepingTheDeletionAlsoCoversConcurrentLinks() {
    Id deletion = findWinnerId(album);
    Id rename = renameConcurrently();
    linkConcurrently(day);

    editor.resolveConflict(deletion, List.of(rename));

    assertThat(listNames("/")).containsExactly("Devices");
  }

  @Test
  void aConcurrentLinkKeepsTheWholeAlbum() {
    linkConcurrently(album);
    assertThat(listNames("/Trip")).containsExactly("Day 1", "late.jpg", "linked.jpg", "ticket.pdf");

    editor.removeLinks("/Trip", List.of(late));

    assertIsComplete("/Trip");
  }

  @Test
  void aConcurrentRuleKeepsItsFolderAndOnlyTheNamesOfItsAncestors() {
    put(new RecordKey(day, Fields.RULE), Body.ofText("name:late*"));

    assertThat(listNames("/Trip")).containsExactly("Day 1");
    assertThat(listNames("/Trip/Day 1")).containsExactly("late.jpg", "linked.jpg");
    editor.deleteFolder("/Trip");
    assertThat(listNames("/")).containsExactly("Devices");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/Trip", "/Trip/Day 1"})
  void undoingTheDeletionOfAPlaceholderRestoresNoOlderContent(String path) {
    create(BodyCodec.encodeFolder(day, new Folder("New", "", List.of())));

    editor.restoreFolder(editor.deleteFolder(path));

    assertThat(listNames("/Trip")).containsExactly("Day 1");
    assertThat(listNames("/Trip/Day 1")).containsExactly("New");
    editor.restoreFolder(album);
    assertThat(listNames("/Trip")).containsExactly("Day 1", "linked.jpg", "ticket.pdf");
  }

  @Test
  void newAncestorsCountTowardsTheLimit() {
    replica.write(transaction ->
        IntStream.range(0, 9998)
            .mapToObj(index ->
                transaction.create(
                    BodyCodec.encodeFolder(Id.NONE, new Folder("folder " + index, "", List.of()))))
            .toList());

    assertRefused(
        ErrorCode.LIMIT_EXCEEDED, "10000", () -> editor.createFolder("/a/b/c", "", List.of()));
    editor.createFolder("/a/b", "", List.of());
  }

  private Id findWinnerId(Id id) {
    return Objects.requireNonNull(replica.getSnapshot().findWinner(RecordKey.ofEntity(id))).id();
  }

  private Id renameConcurrently() {
    return putConcurrently(
        RecordKey.ofEntity(album),
        BodyCodec.encodeFolder(Id.NONE, new Folder("Italy", "ext:pdf", List.of())));
  }

  private void linkConcurrently(Id folder) {
    put(
        new RecordKey(late, Fields.LINK_PREFIX + folder),
        Body.of(RecordType.PROPERTY, folder, new byte[0]));
  }

  private void assertIsComplete(String path) {
    assertThat(listNames(path)).containsExactly("Day 1", "linked.jpg", "ticket.pdf");
    assertThat(listNames(path + "/Day 1")).containsExactly("linked.jpg");
  }

  private List<String> listDeletedPaths() {
    return tree.getView().listDeletedFolders(10, null).entries().stream()
        .map(DeletedFolder::path)
        .toList();
  }
}
