package hometree.tree.view;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.Conflict;
import hometree.tree.Edit;
import hometree.tree.EntryDetails;
import hometree.tree.FolderEdit;
import hometree.tree.Page;
import hometree.tree.RevisionInfo;
import hometree.tree.TreeFixture;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TreeEditorTest extends TreeFixture {
  private final Id photo = createFile(volume, "IMG_1.jpg");

  @Test
  void attributesAreNormalizedAndCleared() {
    editor.applyEdits(
        List.of(
            new Edit(
                photo,
                Map.of("Rating", " 5 ", "note", "two\nlines", "hidden", "No"),
                List.of(" Tax ", "cafe\u0301"),
                List.of(),
                Map.of()),
            createTagEdit(photo, List.of("TAX"), List.of())));
    assertThat(statPhoto().attributes())
        .isEqualTo(Map.of("rating", "5", "note", "two\nlines", "hidden", "false"));
    assertThat(statPhoto().tags()).containsExactly("caf\u00e9", "Tax");

    editor.applyEdits(
        List.of(
            createFieldEdit(photo, "rating", ""), createTagEdit(photo, List.of(), List.of("tax"))));
    assertThat(statPhoto().attributes()).doesNotContainKey("rating");
    assertThat(statPhoto().tags()).containsExactly("caf\u00e9");
    assertThat(statPhoto().history())
        .filteredOn(info -> info.field().equals("rating"))
        .extracting(RevisionInfo::value)
        .containsExactly(null, "5");
  }

  @Test
  void noFolderTakesThePathOfAGroup() {
    editor.createFolder("/Files", "ext:jpg", List.of("kind"));
    editor.createFolder("/Album", "", List.of());

    for (String path : List.of("/Files/photo", "/Files/PHOTO", "/Files/photo/Album")) {
      assertRefused(
          ErrorCode.ALREADY_EXISTS,
          "/Files/photo is a group",
          () -> editor.moveFolder("/Album", path));
      assertRefused(
          ErrorCode.ALREADY_EXISTS,
          "/Files/photo is a group",
          () -> editor.putFolder(path, "", List.of()));
    }
    editor.moveFolder("/Album", "/Files/Album");
    assertThat(listNames("/Files")).containsExactly("Album", "photo");
  }

  @Test
  void removedTagsCountTowardALimit() {
    for (int start = 0; start < Attributes.MAX_ANNOTATION_RECORDS_PER_ENTRY; start += 1000) {
      List<String> tags = IntStream.range(start, start + 1000).mapToObj(i -> "t" + i).toList();
      editor.applyEdits(List.of(createTagEdit(photo, tags, List.of())));
      editor.applyEdits(List.of(createTagEdit(photo, List.of(), tags)));
    }

    assertEditRefused(
        ErrorCode.LIMIT_EXCEEDED, "earlier tags", createTagEdit(photo, List.of("new"), List.of()));
    editor.applyEdits(List.of(createTagEdit(photo, List.of("t1"), List.of())));
    assertThat(statPhoto().tags()).containsExactly("t1");
  }

  @Test
  void tagsRemovedInTheSameRequestCountTowardTheLimit() {
    List<Edit> edits =
        IntStream.rangeClosed(0, Attributes.MAX_ANNOTATION_RECORDS_PER_ENTRY)
            .mapToObj(i -> createTagEdit(photo, List.of("t" + i), List.of("t" + (i - 1))))
            .toList();

    assertRefused(ErrorCode.LIMIT_EXCEEDED, "earlier tags", () -> editor.applyEdits(edits));
  }

  @Test
  void oneInvalidEditRefusesTheWholeRequest() {
    assertEditRefused(ErrorCode.INVALID_REQUEST, "0 to 5", createFieldEdit(photo, "rating", "6"));
    assertEditRefused(
        ErrorCode.INVALID_REQUEST, "true or false", createFieldEdit(photo, "hidden", "maybe"));
    assertEditRefused(
        ErrorCode.INVALID_REQUEST, "display_name", createFieldEdit(photo, "alias", "x"));
    assertEditRefused(
        ErrorCode.INVALID_REQUEST, "\"/\"", createFieldEdit(photo, "display_name", "a/b"));
    assertEditRefused(
        ErrorCode.INVALID_REQUEST, "surrogate", createFieldEdit(photo, "note", "\ud800"));
    assertEditRefused(
        ErrorCode.INVALID_REQUEST, "control", createTagEdit(photo, List.of("a\nb"), List.of()));
    assertEditRefused(
        ErrorCode.INVALID_REQUEST, "both", createTagEdit(photo, List.of("a"), List.of("A")));
    assertEditRefused(
        ErrorCode.LIMIT_EXCEEDED, "16384", createFieldEdit(photo, "note", "x".repeat(16_385)));
    assertEditRefused(
        ErrorCode.LIMIT_EXCEEDED,
        "1000 tags",
        createTagEdit(
            photo, IntStream.rangeClosed(0, 1000).mapToObj(i -> "t" + i).toList(), List.of()));
    assertEditRefused(
        ErrorCode.NOT_FOUND, "no entry", createFieldEdit(new Id(9, 9), "rating", "1"));
    assertEditRefused(ErrorCode.NOT_A_FILE, "volume", createFieldEdit(volume, "rating", "1"));
    assertRefused(
        ErrorCode.LIMIT_EXCEEDED,
        "split",
        () ->
            editor.applyEdits(Collections.nCopies(10_001, createFieldEdit(photo, "rating", "1"))));
  }

  @Test
  void baseRevisionMustBeTheWinner() {
    Edit first =
        new Edit(photo, Map.of("note", "first"), List.of(), List.of(), Map.of("note", Id.NONE));
    editor.applyEdits(List.of(first));
    assertEditRefused(ErrorCode.EDIT_CONFLICT, "note", first);
    Edit second =
        new Edit(photo, Map.of("note", "second"), List.of(), List.of(), statPhoto().revisions());
    editor.applyEdits(List.of(second));
    assertEditRefused(ErrorCode.EDIT_CONFLICT, "note", second);
    assertThat(statPhoto().attributes()).containsEntry("note", "second");
  }

  @Test
  void editsOfOneRequestDoNotConflictWithEachOther() {
    editor.applyEdits(List.of(createTagEdit(photo, List.of("red"), List.of())));
    Edit removal = new Edit(photo, Map.of(), List.of(), List.of("red"), statPhoto().revisions());

    editor.applyEdits(List.of(removal, removal));

    assertThat(statPhoto().tags()).isEmpty();
  }

  @Test
  void foldersApplyDisplayNameAndHiddenButDevicesMirrorsTheDisk() {
    Id other = createFile(volume, "IMG_2.jpg");
    editor.putFolder("/Photos", "kind:photo", List.of());
    editor.applyEdits(
        List.of(
            createFieldEdit(photo, "display_name", "Sunset.jpg"),
            createFieldEdit(other, "hidden", "true")));
    assertThat(listNames("/Photos")).containsExactly("Sunset.jpg");
    assertThat(listNames(MEDIA)).containsExactly("IMG_1.jpg", "IMG_2.jpg");
    assertThat(tree.getView().stat("/Photos/Sunset.jpg").path()).isEqualTo(MEDIA + "/IMG_1.jpg");
  }

  @Test
  void cachedFoldersFollowEveryFieldThatTheirRulesRead() {
    IntStream.range(0, 100).forEach(i -> createFile(volume, i + ".txt"));
    Map<String, Edit> editsByRule =
        Map.of(
            "rating:5",
            createFieldEdit(photo, "rating", "5"),
            "note:beach",
            createFieldEdit(photo, "note", "beach"),
            "sunset",
            createFieldEdit(photo, "display_name", "Sunset.jpg"),
            "tag:red",
            createTagEdit(photo, List.of("red"), List.of()));
    editsByRule.forEach((rule, edit) -> {
      editor.putFolder("/Matches", rule, List.of());
      assertThat(listNames("/Matches")).as(rule).isEmpty();
      editor.applyEdits(List.of(edit));
      assertThat(listNames("/Matches")).as(rule).hasSize(1);
    });
  }

  @Test
  void foldersAreCreatedEditedMovedAndDeleted() {
    Id id = editor.createFolder("/Family/Photos", "kind:photo", List.of("Year, month"));
    assertThat(listNames("/Family/Photos/1970/01")).containsExactly("IMG_1.jpg");
    assertThat(editor.putFolder("/family/photos", "ext:pdf", List.of())).isEqualTo(id);
    editor.addLinks("/Family/Photos", List.of(photo));
    editor.moveFolder("/Family/Photos", "/Archive/Old");
    assertThat(listNames("/Archive/Old")).containsExactly("IMG_1.jpg");
    assertThat(statPhoto().links()).containsExactly("/Archive/Old");
    assertThat(tree.getView().stat("/Archive/Old").folder())
        .isEqualTo(new Folder("Old", "ext:pdf", List.of()));

    editor.deleteFolder("/Archive");
    assertThat(listNames("/")).containsExactly("Devices", "Family");
    assertThat(statPhoto().links()).isEmpty();
  }

  @Test
  void invalidFolderRequestsAreRefused() {
    editor.createFolder("/A/B", "", List.of());
    assertRefused(ErrorCode.ALREADY_EXISTS, "/A", () -> editor.createFolder("/a", "", List.of()));
    assertRefused(ErrorCode.ALREADY_EXISTS, "/A", () -> editor.moveFolder("/A/B", "/A"));
    assertRefused(ErrorCode.INVALID_PATH, "itself", () -> editor.moveFolder("/A", "/A/B/C"));
    assertRefused(
        ErrorCode.INVALID_PATH, "/Devices", () -> editor.putFolder("/devices/x", "", List.of()));
    assertRefused(ErrorCode.INVALID_PATH, "/Devices", () -> editor.deleteFolder("/"));
    assertRefused(ErrorCode.INVALID_RULE, "column", () -> editor.putFolder("/C", "(a", List.of()));
    assertRefused(
        ErrorCode.INVALID_REQUEST, "week", () -> editor.putFolder("/C", "", List.of("week")));
    assertRefused(
        ErrorCode.INVALID_REQUEST, "control", () -> editor.putFolder("/C/a\nb", "", List.of()));
    assertRefused(
        ErrorCode.LIMIT_EXCEEDED, "64", () -> editor.putFolder("/x".repeat(65), "", List.of()));
    assertRefused(ErrorCode.NOT_FOUND, "/C", () -> editor.deleteFolder("/C"));
    assertRefused(
        ErrorCode.NOT_FOUND, "not linked", () -> editor.removeLinks("/A", List.of(photo)));
  }

  @Test
  void equalFoldersAreMergedAndEditedTogether() {
    editor.createFolder("/Trip", "ext:pdf", List.of());
    Id twin = create(BodyCodec.encodeFolder(Id.NONE, new Folder("trip", "EXT:PDF", List.of())));
    put(
        new RecordKey(photo, Fields.LINK_PREFIX + twin),
        Body.of(RecordType.PROPERTY, twin, new byte[0]));
    editor.putFolder("/Trip", "ext:txt", List.of());
    assertThat(listNames("/")).containsExactly("Devices", "Trip");
    assertThat(listNames("/Trip")).containsExactly("IMG_1.jpg");
    editor.removeLinks("/Trip", List.of(photo));
    assertThat(listNames("/Trip")).isEmpty();

    create(BodyCodec.encodeFolder(Id.NONE, new Folder("Trip", "ext:jpg", List.of())));
    assertThat(listNames("/")).filteredOn(name -> name.startsWith("Trip~")).hasSize(2);
    assertRefused(
        ErrorCode.ALREADY_EXISTS, "ambiguous", () -> editor.putFolder("/Trip", "", List.of()));
  }

  @Test
  void aFolderEditIsAtomicAndChecksOnlyTheGivenBaseRevisions() {
    Id folder = editor.createFolder("/A", "ext:pdf", List.of());
    editor.createFolder("/Taken", "", List.of());
    Map<String, Id> base = statEntry(folder).revisions();
    assertRefused(
        ErrorCode.ALREADY_EXISTS,
        "/Taken",
        () -> editor.editFolder("/A", new FolderEdit("ext:jpg", null, "/Taken", base)));

    editor.editFolder("/A", new FolderEdit("ext:txt", null, null, base));
    assertRefused(
        ErrorCode.EDIT_CONFLICT,
        "rule",
        () -> editor.editFolder("/A", new FolderEdit("ext:jpg", null, "/B", base)));
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "group_by",
        () -> editor.editFolder("/A", new FolderEdit(null, null, "/B", Map.of("name", folder))));
    editor.editFolder(
        "/A",
        new FolderEdit(
            null, List.of("year"), "/B", Map.of("location", folder, "group_by", folder)));

    assertThat(statEntry(folder).folder()).isEqualTo(new Folder("B", "ext:txt", List.of("year")));
  }

  @Test
  void aRenameAndAConcurrentRuleBothApply() {
    Id folder = editor.createFolder("/A", "ext:pdf", List.of());
    editor.moveFolder("/A", "/B");
    putConcurrently(new RecordKey(folder, Fields.RULE), Body.ofText("ext:jpg"));

    assertThat(listNames("/B")).containsExactly("IMG_1.jpg");
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void movingAFolderOutOfACycleLeavesTheOtherAtTheRoot() {
    Id first = editor.createFolder("/A", "", List.of());
    Id second = editor.createFolder("/A/B", "", List.of());
    put(RecordKey.ofEntity(first), BodyCodec.encodeFolder(second, new Folder("A", "", List.of())));
    assertThat(listNames("/A")).containsExactly("B");
    editor.moveFolder("/A/B", "/C");
    assertThat(listNames("/")).containsExactly("A", "C", "Devices");
  }

  @Test
  void resolutionSupersedesOnlyTheRevisionsThatItNames() {
    RecordKey note = new RecordKey(photo, Fields.NOTE);
    Id first = put(note, Body.ofText("first"));
    Id second = putConcurrently(note, Body.ofText("second"));
    Id third = putConcurrently(note, Body.ofText("third"));
    RecordKey rating = new RecordKey(photo, Fields.RATING);
    put(rating, Body.ofText("1"));
    putConcurrently(rating, Body.ofText("2"));
    Page<Conflict> page = tree.getView().listConflicts(1, null);
    assertThat(page.totalCount()).isEqualTo(2);
    assertThat(page.entries().getFirst().path()).isEqualTo(MEDIA + "/IMG_1.jpg");
    assertThat(page.entries().getFirst().losers())
        .extracting(RevisionInfo::revision)
        .containsExactly(second, first);
    assertThat(
            tree.getView()
                .listConflicts(1, page.nextCursor())
                .entries()
                .getFirst()
                .winner()
                .value())
        .isEqualTo("2");

    editor.resolveConflict(first, List.of(third));
    assertThat(statPhoto().attributes()).containsEntry("note", "first");
    assertThat(statPhoto().conflicts())
        .extracting(RevisionInfo::value)
        .containsExactlyInAnyOrder("second", "1");
    assertRefused(
        ErrorCode.EDIT_CONFLICT,
        third.toString(),
        () -> editor.resolveConflict(second, List.of(third)));
  }

  @Test
  void resolvingAFileKeepsItsContentVersion() {
    Id winner =
        putConcurrently(RecordKey.ofEntity(photo), createBody(RecordType.FILE, volume, "new.jpg"));
    assertRefused(
        ErrorCode.INVALID_REQUEST, "scan", () -> editor.resolveConflict(photo, List.of(winner)));
    editor.resolveConflict(winner, List.of(photo));
    assertThat(statPhoto().conflicts()).isEmpty();
    assertThat(statPhoto().entry().contentVersion()).isEqualTo(winner);
  }

  private EntryDetails statPhoto() {
    return tree.getView().statById(photo.toString());
  }

  private void assertEditRefused(ErrorCode code, String messagePart, Edit edit) {
    assertRefused(
        code,
        messagePart,
        () -> editor.applyEdits(List.of(createFieldEdit(photo, "rating", "3"), edit)));
  }
}
