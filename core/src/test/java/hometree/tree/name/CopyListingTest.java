package hometree.tree.name;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeFixture;
import hometree.tree.TreeReader;
import hometree.tree.copies.Fingerprint;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopyListingTest extends TreeFixture {
  private final Id drive = create(BodyCodec.encodeVolume(new Volume("drive", NAS, true)));
  private final Id backup = createComparedFile(drive, "IMG_1 (1).JPG", "beach");
  private final Id original = createComparedFile(volume, "IMG_1.JPG", "beach");

  CopyListingTest() {
    editor.putFolder("/Photos", "kind:photo,video", List.of());
  }

  @Test
  void listsThePreferredCopyThatMatches() {
    assertThat(search("kind:photo"))
        .extracting(Entry::recordId, Entry::copyCount)
        .containsExactly(tuple(original, 2));
    assertThat(search("device:drive")).extracting(Entry::recordId).containsExactly(backup);
    assertThat(search("kind:photo SHOW:Copies")).hasSize(2);
    assertThat(listNames("/Devices/drive")).containsExactly("IMG_1 (1).JPG");
  }

  @Test
  void newCopyOfAnOldFileIsNotRecent() {
    editor.putFolder("/Recent", "ext:pdf modified:past-14d", List.of());
    createComparedFile(drive, "lease.pdf", "lease");
    long oldMillis = -Duration.ofDays(400).toMillis();
    Id oldFile =
        create(
            new Body(
                RecordType.FILE,
                false,
                volume,
                "old.pdf".getBytes(StandardCharsets.UTF_8),
                100,
                oldMillis,
                Body.NO_DATE,
                Id.NONE));
    assertThat(listNames("/Recent")).containsExactly("lease.pdf");

    putFingerprint(oldFile, Fingerprint.ofWholeFile(computeDigest("lease")));
    assertThat(listNames("/Recent")).isEmpty();
    assertThat(search("ext:pdf modified:today")).isEmpty();
    assertThat(search("ext:pdf modified:past-14d show:copies")).hasSize(1);

    deleteEntry(oldFile);
    assertThat(listNames("/Recent")).containsExactly("lease.pdf");
  }

  @Test
  void scopedSearchListsThePreferredCopyInItsScope() {
    Id directory = create(createBody(RecordType.DIRECTORY, drive, "kids"));
    Id first = createComparedFile(directory, "IMG_1.JPG", "beach");
    Id second = createComparedFile(directory, "IMG_1 (2).JPG", "beach");
    TreeReader scoped = tree.getScopedView(List.of(directory.toString()));
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    assertThat(search("kind:photo")).extracting(Entry::recordId).containsExactly(original);
    assertThat(scoped.search("kind:photo", request).entries())
        .extracting(Entry::recordId)
        .containsExactly(first);
    assertThat(scoped.search("kind:photo show:copies", request).entries())
        .extracting(Entry::recordId)
        .containsExactlyInAnyOrder(first, second);
  }

  @Test
  void scopedSearchDoesNotTestTheAnnotationsOfOtherCopies() {
    editor.applyEdits(
        List.of(
            createTagEdit(original, List.of("secret"), List.of()),
            createTagEdit(backup, List.of("own"), List.of()),
            createFieldEdit(original, Fields.NOTE, "private"),
            createFieldEdit(original, Fields.RATING, "3")));
    TreeReader scoped = tree.getScopedView(List.of(drive.toString()));
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    for (String rule : List.of("-tag:secret", "-note:priv", "-private", "rating:0")) {
      assertThat(search(rule)).as(rule).isEmpty();
      assertThat(scoped.search(rule, request).entries())
          .as(rule)
          .extracting(Entry::recordId)
          .containsExactly(backup);
    }
    assertThat(scoped.search("-tag:own", request).entries()).isEmpty();
  }

  @Test
  void anAnchorFollowsTheListedCopy() {
    createComparedFile(volume, "IMG_0.JPG", "dog");
    List<PageRequest.Anchor> anchors = List.of(new PageRequest.Anchor(backup.toString(), 0));
    PageRequest request = new PageRequest(SortKey.NAME, false, true, 0, anchors, 1, null);
    assertThat(tree.getView().list("/Photos", request).entries())
        .extracting(Entry::recordId)
        .containsExactly(original);
  }

  @Test
  void refusesShowInsideAnotherOperator() {
    for (String rule : List.of("-show:copies", "a OR show:copies", "a -(b show:copies)")) {
      assertRefused(ErrorCode.INVALID_RULE, "whole rule", () -> search(rule));
    }
  }

  @Test
  void listsACopyApartAsSoonAsItChanges() {
    assertThat(listNames("/Photos")).containsExactly("IMG_1.JPG");
    put(RecordKey.ofEntity(backup), createFileBody(drive, "IMG_1 (1).JPG", 100));
    assertThat(listNames("/Photos")).containsExactlyInAnyOrder("IMG_1 (1).JPG", "IMG_1.JPG");
  }

  @Test
  void showsTheAnnotationsOfAllCopiesOnTheEntryOnly() {
    editor.applyEdits(List.of(createFieldEdit(backup, Fields.DISPLAY_NAME, "Beach.jpg")));
    editor.applyEdits(
        List.of(
            createTagEdit(backup, List.of("sea"), List.of()),
            createTagEdit(original, List.of("SEA", "summer"), List.of()),
            createFieldEdit(original, Fields.RATING, "5")));
    EntryDetails entry = tree.getView().stat("/Photos/Beach.jpg");
    assertThat(entry.tags()).containsExactly("sea", "summer");
    assertThat(entry.attributes()).isEqualTo(Map.of("display_name", "Beach.jpg", "rating", "5"));
    EntryDetails file = tree.getView().statById(backup.toString());
    assertThat(file.tags()).containsExactly("sea");
    assertThat(file.annotatedCopies())
        .extracting(EntryDetails::path)
        .containsExactly(MEDIA + "/IMG_1.JPG");
  }

  @Test
  void listsNoCopyInPlaceOfAnExcludedFile() {
    editor.applyEdits(
        List.of(
            createTagEdit(original, List.of("sorted"), List.of()),
            createFieldEdit(original, Fields.RATING, "3")));
    assertThat(search("-tag:sorted")).isEmpty();
    assertThat(search("rating:0")).isEmpty();
    editor.applyEdits(List.of(createFieldEdit(original, Fields.HIDDEN, "true")));
    assertThat(listNames("/Photos")).isEmpty();
    assertThat(search("hidden:true")).extracting(Entry::recordId).containsExactly(original);
  }

  @Test
  void copyOfAHiddenFileHasOneValueOfHidden() {
    int fileCount = search("show:copies").size();
    editor.applyEdits(List.of(createFieldEdit(original, Fields.HIDDEN, "true")));
    assertThat(search("hidden:true,false show:copies")).hasSize(fileCount);
    assertThat(search("hidden:true show:copies"))
        .hasSizeGreaterThan(1)
        .hasSize(fileCount - search("hidden:false show:copies").size());
  }

  @Test
  void keepsThePhotoWhoseBackupDirectoryIsHidden() {
    Id directory = create(createBody(RecordType.DIRECTORY, drive, "old"));
    createComparedFile(directory, "a.jpg", "beach");
    editor.applyEdits(List.of(createFieldEdit(directory, Fields.HIDDEN, "true")));
    assertThat(listNames("/Photos")).containsExactly("IMG_1.JPG");
  }

  @Test
  void givesALivePhotoOneStemWhicheverNameClashes() {
    Id photo = createComparedFile(volume, "IMG_2.HEIC", "dog");
    createComparedFile(drive, "IMG_2.HEIC", "dog");
    Id video = createComparedFile(drive, "IMG_2.MOV", "dog running");
    assertThat(listNames("/Photos")).containsExactly("IMG_1.JPG", "IMG_2.HEIC", "IMG_2.MOV");

    Id directory = create(createBody(RecordType.DIRECTORY, volume, "second phone"));
    Id other = createFile(directory, "other");
    for (String name : List.of("img_2.heic", "IMG_2.MOV")) {
      put(RecordKey.ofEntity(other), createFileBody(directory, name, 7));
      assertThat(listNames("/Photos"))
          .containsExactlyInAnyOrder(
              "IMG_1.JPG",
              EntryNames.appendPairSuffix("IMG_2.HEIC", photo, video),
              EntryNames.appendPairSuffix("IMG_2.MOV", photo, video),
              EntryNames.appendSuffix(name, other));
    }
    for (String name :
        List.of(
            EntryNames.appendPairSuffix("IMG_2.MOV", photo, video),
            EntryNames.appendSuffix("IMG_2.MOV", video))) {
      assertThat(tree.getView().resolve("/Photos/" + name).recordId()).isEqualTo(video);
    }
  }

  @Test
  void suffixedNamesOfALivePhotoNeverResolveToOtherFiles() {
    for (String stem : List.of("IMG_2", "n".repeat(250))) {
      Id photo = createFile(volume, stem + ".JPG");
      Id video = createFile(volume, stem + ".MOV");
      Id directory = create(createBody(RecordType.DIRECTORY, volume, stem));
      createFile(directory, stem + ".MOV");
      String photoPath = findListedPath(photo);
      String videoPath = findListedPath(video);
      assertThat(tree.getView().resolve(videoPath).recordId()).isEqualTo(video);

      put(RecordKey.ofEntity(photo), createFileBody(directory, stem + ".JPG", 7));
      assertThat(tree.getView().find(videoPath)).isNull();
      assertThat(tree.getView().resolve(photoPath).recordId()).isEqualTo(photo);

      put(RecordKey.ofEntity(photo), createFileBody(drive, stem + ".MOV", 7));
      assertThat(tree.getView().find(videoPath)).isNull();
    }
  }

  private String findListedPath(Id file) {
    return listNames("/Photos").stream()
        .map(name -> "/Photos/" + name)
        .filter(path -> tree.getView().resolve(path).recordId().equals(file))
        .findAny()
        .orElseThrow();
  }

  private List<Entry> search(String rule) {
    return tree.getView().search(rule, PageRequest.ofFirst(SortKey.NAME, false, 100)).entries();
  }
}
