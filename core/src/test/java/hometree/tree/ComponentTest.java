package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.identity.Component;
import hometree.tree.identity.Side;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Annotations of a file whose ID changes from {@link #original} to {@link #moved}. */
class ComponentTest extends TreeFixture {
  private final Id original = createFile(volume, "original.jpg");
  private final Id moved = createFile(volume, "moved.jpg");

  @Test
  void everyReaderSeesTheAnnotationsOfAConnectedId() {
    editor.createFolder("/Album", "", List.of());
    editor.createFolder("/Best", "tag:red rating:5 note:beach name:sunset*", List.of());
    editor.addLinks("/Album", List.of(original));
    editor.applyEdits(
        List.of(
            new Edit(
                original,
                Map.of("note", "beach", "rating", "5", "display_name", "Sunset.jpg"),
                List.of("red"),
                List.of(),
                Map.of())));
    EntryDetails expected = statEntry(original);
    deleteEntry(original);
    assertThat(listNames("/Best")).isEmpty();

    assertThat(connectEntries(original, moved)).isTrue();

    assertThat(statEntry(original).path()).isEqualTo(MEDIA + "/moved.jpg");
    assertThat(statEntry(moved))
        .usingRecursiveComparison()
        .comparingOnlyFields("attributes", "tags", "linkFolderIds", "revisions")
        .isEqualTo(expected);
    assertThat(listNames("/Best")).containsExactly("Sunset.jpg");
    assertThat(tree.getView().resolve("/Album/Sunset.jpg").recordId()).isEqualTo(moved);

    editor.removeLinks("/Album", List.of(moved));
    editor.applyEdits(List.of(createTagEdit(moved, List.of(), List.of("RED"))));
    assertThat(listNames("/Album")).isEmpty();
    assertThat(listNames("/Best")).isEmpty();
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void anEditBeforeTheEdgeIsOneConflictThatCanBeResolved() {
    Id first = setField(original, "note", "first");
    Id second = setField(moved, "note", "second");
    deleteEntry(original);
    connectEntries(original, moved);

    assertThat(listConflicts())
        .extracting(Conflict::id, Conflict::name)
        .containsExactly(tuple(moved, "moved.jpg"));
    editor.resolveConflict(first, List.of(second));

    assertThat(listConflicts()).isEmpty();
    assertThat(statEntry(moved).history())
        .filteredOn(info -> info.field().equals("note"))
        .extracting(RevisionInfo::value)
        .containsExactly("first", "second", "first");
  }

  @Test
  void removingATagSupersedesItOnEveryMember() {
    editor.applyEdits(
        List.of(
            createTagEdit(original, List.of("red"), List.of()),
            createTagEdit(moved, List.of("red"), List.of())));
    connectEntries(original, moved);

    editor.applyEdits(List.of(createTagEdit(original, List.of(), List.of("red"))));

    assertThat(statEntry(moved).tags()).isEmpty();
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void anAlbumListsOneEntryForAFileAndItsBackup() {
    editor.createFolder("/Album", "", List.of());
    editor.addLinks("/Album", List.of(original));
    deleteEntry(original);
    connectEntries(original, moved);
    assertThat(listNames("/Album")).containsExactly("moved.jpg");

    put(RecordKey.ofEntity(original), createBody(RecordType.FILE, volume, "original.jpg"));

    assertThat(listNames("/Album")).containsExactly("original.jpg");
  }

  @Test
  void pagingKeepsAMemberWhoseNameEqualsTheDisplayName() {
    editor.createFolder("/Photos", "kind:photo", List.of());
    setField(original, "display_name", "original.jpg");
    setField(moved, "note", "primary");
    connectEntries(original, moved);
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 1);

    Page<Entry> first = tree.getView().list("/Photos", request);
    Page<Entry> second = tree.getView().list("/Photos", request.withCursor(first.nextCursor()));

    assertThat(first.entries()).extracting(Entry::recordId).containsExactly(original);
    assertThat(second.entries()).extracting(Entry::recordId).containsExactly(moved);
  }

  @Test
  void aHiddenDirectoryHidesItsSubtreeAlsoAfterAMove() {
    Id directory = create(createBody(RecordType.DIRECTORY, volume, "private"));
    Id copy = create(createBody(RecordType.DIRECTORY, volume, "copy"));
    Id nested = createFile(create(createBody(RecordType.DIRECTORY, directory, "a")), "nested.jpg");
    createFile(copy, "copied.jpg");
    editor.createFolder("/Photos", "kind:photo", List.of());
    editor.createFolder("/Hidden", "hidden:true", List.of());
    editor.addLinks("/Photos", List.of(nested));
    assertThat(listNames("/Photos")).hasSize(4);

    setField(directory, "hidden", "true");
    assertThat(listNames("/Hidden")).containsExactly("nested.jpg");
    connectEntries(directory, copy);

    assertThat(listNames("/Photos")).containsExactly("moved.jpg", "original.jpg");
    assertThat(listNames(MEDIA + "/private/a")).containsExactly("nested.jpg");
    setField(copy, "hidden", "");
    assertThat(listNames("/Photos")).hasSize(4);
  }

  @Test
  void detachingGivesEachSideTheChosenValuesAndIsPermanentForScanners() {
    Id oldNote = setField(original, "note", "about the original");
    editor.applyEdits(List.of(createTagEdit(original, List.of("both", "old"), List.of())));
    connectEntries(original, moved);
    setField(moved, "note", "about the other file");

    editor.detachEntry(
        moved,
        Map.of("note", Side.ENTRY, oldNote.toString(), Side.OTHERS, "Tag:Both", Side.BOTH),
        null);

    assertThat(statEntry(moved).attributes()).isEqualTo(Map.of("note", "about the other file"));
    assertThat(statEntry(moved).tags()).containsExactly("both");
    assertThat(statEntry(original).attributes()).isEqualTo(Map.of("note", "about the original"));
    assertThat(statEntry(original).tags()).containsExactly("both", "old");
    assertThat(listConflicts()).isEmpty();
    Id movedAgain = createFile(volume, "again.jpg");
    assertThat(connectEntries(moved, movedAgain)).isTrue();
    assertThat(connectEntries(original, moved)).isFalse();
    assertThat(connectEntries(original, movedAgain)).isFalse();
  }

  @Test
  void detachingKeepsTheOtherMembersConnectedAndAConflictOpen() {
    Id third = createFile(volume, "third.jpg");
    setField(original, "note", "loser");
    setField(moved, "note", "winner");
    connectEntries(original, moved);
    connectEntries(moved, third);
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "neither",
        () -> editor.detachEntry(moved, Map.of("rating", Side.BOTH), null));

    editor.detachEntry(moved, Map.of(), Side.BOTH);

    assertThat(Component.of(replica.getSnapshot(), third).listMembers())
        .containsExactly(original, third);
    for (Id id : List.of(moved, third)) {
      assertThat(statEntry(id).attributes()).containsEntry("note", "winner");
      assertThat(statEntry(id).conflicts())
          .extracting(RevisionInfo::value)
          .containsExactly("loser");
    }
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "nothing to detach",
        () -> editor.detachEntry(moved, Map.of(), null));
  }

  @ParameterizedTest
  @CsvSource({"edit, new car", "keep car, car", "keep grandma, car"})
  void detachingReturnsEachValueToTheFileOnWhichItWasWritten(String action, String expectedNote) {
    Id carNote = setField(moved, "note", "car");
    Id grandmaNote = setField(original, "note", "grandma");
    editor.applyEdits(List.of(createTagEdit(original, List.of("family"), List.of())));
    connectEntries(original, moved);
    editor.applyEdits(List.of(createTagEdit(moved, List.of(), List.of("family"))));
    switch (action) {
      case "edit" -> editor.resolveConflict(setField(moved, "note", "new car"), List.of(carNote));
      case "keep car" -> editor.resolveConflict(carNote, List.of(grandmaNote));
      default -> editor.resolveConflict(grandmaNote, List.of(carNote));
    }

    editor.detachEntry(moved, Map.of(), null);

    assertThat(statEntry(moved).attributes()).isEqualTo(Map.of("note", expectedNote));
    assertThat(statEntry(moved).tags()).isEmpty();
    assertThat(statEntry(original).attributes()).isEqualTo(Map.of("note", "grandma"));
    assertThat(statEntry(original).tags()).containsExactly("family");
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void detachingSeparatesMissingFilesThatOnlyTheEntryConnected() {
    Map<String, Id> files =
        Map.of("original.jpg", original, "dog.jpg", createFile(volume, "dog.jpg"));
    files.forEach((name, id) -> {
      setField(id, "note", name);
      deleteEntry(id);
      connectEntries(id, moved);
    });

    editor.detachEntry(moved, Map.of(), null);

    files.forEach((name, id) -> {
      put(RecordKey.ofEntity(id), createBody(RecordType.FILE, volume, name));
      assertThat(statEntry(id).attributes()).isEqualTo(Map.of("note", name));
    });
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void anAlbumLeavesTheMemberOfARetiredDevice() {
    DeviceId laptop = new DeviceId(2, 2);
    addMember(laptop, "laptop");
    Id retired =
        createFile(create(BodyCodec.encodeVolume(new Volume("home", laptop, false))), "old.jpg");
    editor.createFolder("/Album", "", List.of());
    editor.addLinks("/Album", List.of(retired));
    setField(retired, "display_name", "Sunset.jpg");
    connectEntries(retired, moved);
    assertThat(tree.getView().resolve("/Album/Sunset.jpg").recordId()).isEqualTo(retired);

    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + laptop), Body.ofText(""));

    assertThat(tree.getView().resolve("/Album/Sunset.jpg").recordId()).isEqualTo(moved);
  }
}
