package hometree.tree.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.Conflict;
import hometree.tree.MissingEntry;
import hometree.tree.Page;
import hometree.tree.RevisionInfo;
import hometree.tree.TreeFixture;
import hometree.tree.edit.ReplicaEditor;
import hometree.tree.identity.Component;
import hometree.tree.service.TreeIndex;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MissingEntriesTest extends TreeFixture {
  private final Id directory = create(createBody(RecordType.DIRECTORY, volume, "2019"));
  private final Id photo = createFile(directory, "beach.jpg");
  private final Id other = createFile(volume, "other.jpg");

  @Test
  void aDeletedFileIsListedOnceWithItsLastPathAndInItsAlbum() {
    editor.createFolder("/Album", "", List.of());
    editor.createFolder("/Empty", "", List.of());
    editor.addLinks("/Album", List.of(photo));
    connectEntries(other, photo);
    deleteEntry(other);
    assertThat(listMissing()).isEmpty();

    deleteEntry(photo);

    assertThat(listMissing())
        .extracting(MissingEntry::lastPath, MissingEntry::reason)
        .containsExactly(tuple(MEDIA + "/2019/beach.jpg", MissingEntry.Reason.DELETED));
    assertThat(tree.getView().listMissing("/Album", 10, null).entries()).isEqualTo(listMissing());
    assertThat(tree.getView().listMissing("/Empty", 10, null).entries()).isEmpty();
    editor.removeLinks("/Album", List.of(photo));
    assertThat(listMissing()).isEmpty();
  }

  @Test
  void anEditThatCommitsJustAfterTheDeletionHasAnAnchor() {
    ReplicaSnapshot seen = replica.getSnapshot();
    deleteEntry(photo);
    TreeIndex staleIndex = new TreeIndex(() -> seen, Runnable::run, () -> now, 1L << 30);

    new ReplicaEditor(replica, staleIndex::getState)
        .applyEdits(List.of(createFieldEdit(photo, "note", "a")));

    assertThat(listMissing())
        .extracting(MissingEntry::lastPath)
        .containsExactly(MEDIA + "/2019/beach.jpg");
  }

  @Test
  void filesOfARemovedVolumeAreListedInPages() {
    setField(photo, "note", "a");
    setField(other, "note", "b");
    put(new RecordKey(volume, Fields.RETIRED), Body.ofText(""));

    Page<MissingEntry> first = tree.getView().listMissing(null, 1, null);

    assertThat(first.totalCount()).isEqualTo(2);
    assertThat(tree.getView().listMissing(null, 1, first.nextCursor()).entries())
        .extracting(MissingEntry::lastPath, MissingEntry::reason)
        .containsExactly(tuple(MEDIA + "/other.jpg", MissingEntry.Reason.VOLUME_REMOVED));
  }

  @Test
  void anAttachedFileIsListedAsItsTargetOnceThatVolumeIsRemoved() {
    setField(photo, "note", "beach");
    deleteEntry(photo);
    editor.attachMissing(photo, other);

    put(new RecordKey(volume, Fields.RETIRED), Body.ofText(""));

    assertThat(listMissing())
        .extracting(MissingEntry::lastPath, MissingEntry::reason)
        .containsExactly(tuple(MEDIA + "/other.jpg", MissingEntry.Reason.VOLUME_REMOVED));
  }

  @Test
  void attachingAlsoCarriesAnEditThatArrivesLater() {
    setField(photo, "note", "beach");
    assertRefused(ErrorCode.NOT_FOUND, "no missing", () -> editor.attachMissing(photo, other));
    deleteEntry(photo);
    assertRefused(
        ErrorCode.INVALID_REQUEST, "directory", () -> editor.attachMissing(photo, directory));
    assertRefused(ErrorCode.INVALID_REQUEST, "successor", () -> editor.attachMissing(photo, null));

    editor.attachMissing(photo, other);
    put(new RecordKey(photo, Fields.RATING), Body.ofText("3"));

    assertThat(listMissing()).isEmpty();
    assertThat(statEntry(other).attributes()).isEqualTo(Map.of("note", "beach", "rating", "3"));
  }

  @Test
  void aPersonCanAttachWhatWasDetached() {
    setField(photo, "note", "beach");
    deleteEntry(photo);
    connectEntries(photo, other);
    editor.detachEntry(other, Map.of(), null);
    assertThat(statEntry(other).attributes()).isEmpty();

    editor.attachMissing(photo, other);

    assertThat(statEntry(other).attributes()).containsEntry("note", "beach");
  }

  @Test
  void aFullComponentIsAttachedByItsValues() {
    setField(photo, "note", "beach");
    deleteEntry(photo);
    for (int count = 1; count < Component.MAX_MEMBERS; count++) {
      Id member = createFile(volume, "member.jpg");
      assertThat(connectEntries(photo, member)).isTrue();
      deleteEntry(member);
    }
    assertThat(connectEntries(photo, other)).isFalse();

    editor.attachMissing(listMissing().getFirst().id(), other);

    assertThat(listMissing()).isEmpty();
    assertThat(statEntry(other).attributes()).containsEntry("note", "beach");
    assertThat(Component.of(replica.getSnapshot(), other).getMemberCount()).isOne();
  }

  @Test
  void dismissingRemovesConflictsTooButNotAConcurrentEdit() {
    setField(photo, "note", "first");
    putConcurrently(new RecordKey(photo, Fields.NOTE), Body.ofText("second"));
    deleteEntry(photo);
    assertThat(listConflicts()).extracting(Conflict::name).containsExactly("beach.jpg");
    assertRefused(
        ErrorCode.NOT_FOUND, "no missing", () -> editor.dismissMissing(List.of(photo, other)));

    editor.dismissMissing(List.of(photo));
    assertThat(listMissing()).isEmpty();
    assertThat(listConflicts()).isEmpty();

    putConcurrently(new RecordKey(photo, Fields.NOTE), Body.ofText("late"));
    assertThat(listMissing().getFirst().values())
        .extracting(RevisionInfo::value)
        .containsExactly("late");
  }

  @Test
  void anAliasListsOnlyWhatItsTargetNeverHad() {
    for (Id id : List.of(photo, other)) {
      editor.applyEdits(
          List.of(createTagEdit(id, List.of("removed-there", "removed-here"), List.of())));
    }
    editor.applyEdits(
        List.of(
            createTagEdit(other, List.of(), List.of("removed-there")),
            createTagEdit(photo, List.of("late"), List.of("removed-here"))));
    setField(photo, "note", "loser");
    putConcurrently(new RecordKey(photo, Fields.NOTE), Body.ofText("winner"));
    deleteEntry(photo);
    put(new RecordKey(photo, Fields.ALIAS), Body.of(RecordType.PROPERTY, other, new byte[0]));

    assertThat(listConflicts()).isEmpty();
    assertThat(listMissing().getFirst().successorPath()).isEqualTo(MEDIA + "/other.jpg");
    assertThat(listMissing().getFirst().values())
        .extracting(RevisionInfo::value)
        .containsExactlyInAnyOrder("winner", "loser", "late", null);

    editor.attachMissing(photo, null);
    assertThat(statEntry(photo).tags()).containsExactly("late");
    assertThat(statEntry(photo).attributes()).containsEntry("note", "winner");
    assertThat(listMissing().getFirst().values())
        .extracting(RevisionInfo::value)
        .containsExactly("loser");

    editor.dismissMissing(List.of(photo));
    assertThat(listMissing()).isEmpty();
  }

  private List<MissingEntry> listMissing() {
    return tree.getView().listMissing(null, 10, null).entries();
  }
}
