package hometree.tree.page;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.tree.Entry;
import hometree.tree.LostFile;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeFixture;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.name.EntryNames;
import hometree.tree.service.Tree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TreeViewTest extends TreeFixture {
  private static final PageRequest ONE_ENTRY = PageRequest.ofFirst(SortKey.NAME, false, 1);

  @Test
  void equalHashesOfDifferentNamesAreNoClash() {
    Map<Integer, String> namesByHash = new HashMap<>();
    String name = null;
    String collidingName = null;
    for (int number = 0; collidingName == null; number++) {
      name = "file" + number;
      collidingName = namesByHash.put(Names.computeHash(name), name);
    }
    createFile(volume, name);
    createFile(volume, collidingName);
    assertThat(listNames(MEDIA)).containsExactlyInAnyOrder(name, collidingName);

    createFile(volume, name);
    assertThat(listNames(MEDIA)).hasSize(3).contains(collidingName).doesNotContain(name);
  }

  @Test
  void portableDrivesSitBesideDevicesAndRetiredVolumesAreHidden() {
    Id drive = create(BodyCodec.encodeVolume(new Volume("travel", NAS, true)));
    createFile(drive, "a.jpg");
    createFile(volume, "b.jpg");
    assertThat(listNames("/Devices")).containsExactly("nas", "travel");
    assertThat(tree.getView().resolve("/Devices/travel/a.jpg"))
        .extracting(Entry::device, Entry::host, Entry::volume)
        .containsExactly("travel", NAS, drive);

    put(new RecordKey(drive, Fields.RETIRED), Body.ofText(""));
    assertThat(listNames("/Devices")).containsExactly("nas");
    assertThat(tree.getView().getFileCount()).isEqualTo(1);
    assertThat(tree.getView().search("kind:photo", ONE_ENTRY).totalCount()).isEqualTo(1);
  }

  @Test
  void clashingDevicesAndVolumesAllGetSuffixes() {
    create(BodyCodec.encodeVolume(new Volume("Media", NAS, false)));
    assertThat(listNames("/Devices/nas"))
        .hasSize(2)
        .allMatch(name -> name.matches("[mM]edia~[0-9a-z]{9,}"));
    addMember(new DeviceId(2, 2), "NAS");
    create(BodyCodec.encodeVolume(new Volume("nas", NAS, true)));
    assertThat(listNames("/Devices"))
        .hasSize(3)
        .doesNotHaveDuplicates()
        .allMatch(name -> name.matches("(?i)nas~.*"));
  }

  @Test
  void retiredDeviceIsListedOnlyWhileItHasAVolume() {
    DeviceId phone = new DeviceId(2, 2);
    addMember(phone, "phone");
    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + phone), Body.ofText(""));
    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + NAS), Body.ofText(""));
    assertThat(listNames("/Devices")).containsExactly("nas");
  }

  @Test
  void pagesOfLostFilesComeFromOneSnapshot() {
    List<Id> files =
        Stream.of("a", "b", "c").map(name -> create(createFileBody(volume, name, 10))).toList();
    put(RecordKey.ofHousehold(Fields.RETIRED_PREFIX + NAS), Body.ofText(""));
    String cursor = tree.getView().listLostFiles(1, null).nextCursor();
    deleteEntry(files.getFirst());

    List<LostFile> rest = tree.getView().listLostFiles(2, cursor).entries();

    assertThat(rest).extracting(file -> file.entry().name()).containsExactly("b", "c");
    assertThat(rest).extracting(LostFile::totalByteCount).containsOnly(30L);
  }

  @Test
  void suffixedNameKeepsResolvingToTheSameFile() {
    Id first = createFile(volume, "Test.txt");
    Id second = createFile(volume, "test.txt");
    String suffixed = listNames(MEDIA).getFirst();
    assertThat(suffixed).matches("Test~[0-9a-z]{9,}\\.txt");
    assertThat(tree.getView().resolve(MEDIA + "/test.txt").recordId()).isEqualTo(second);
    assertRefused(ErrorCode.NOT_FOUND, "suffix", () -> tree.getView().resolve(MEDIA + "/TEST.txt"));

    put(RecordKey.ofEntity(second), Body.ofTombstone(RecordType.FILE));
    createFile(volume, suffixed);
    assertThat(listNames(MEDIA)).contains("Test.txt").doesNotContain(suffixed);
    assertThat(tree.getView().resolve(MEDIA + "/" + suffixed).recordId()).isEqualTo(first);

    put(RecordKey.ofEntity(first), Body.ofTombstone(RecordType.FILE));
    assertThat(tree.getView().find(MEDIA + "/" + suffixed)).isNull();
  }

  @Test
  void unusualNamesAreDistinctAndResolve() {
    List<String> unchanged =
        List.of(
            "CON",
            "dots..",
            "line\nbreak",
            "50%",
            "a\\b",
            "<script>",
            "x".repeat(255),
            "notes~backup001.txt");
    unchanged.forEach(name -> createFile(volume, name));
    for (String latin1 : List.of("caf\u00e9", "caf\u00e8", "\u00e9".repeat(255))) {
      create(Body.of(RecordType.FILE, volume, latin1.getBytes(ISO_8859_1)));
    }
    List<String> names = listNames(MEDIA);
    assertThat(names).hasSize(11).containsAll(unchanged).contains("caf%E9", "caf%E8");
    assertThat(names)
        .allMatch(name ->
            EntryNames.countBytes(name) <= 255
                && tree.getView().resolve(MEDIA + "/" + name).name().equals(name));
  }

  @Test
  void contentOfDeletedAndCyclicDirectoriesStaysReachable() {
    Id outer = create(createBody(RecordType.DIRECTORY, volume, "outer"));
    Id inner = create(createBody(RecordType.DIRECTORY, outer, "inner"));
    Id file = createFile(inner, "kept.txt");
    put(RecordKey.ofEntity(inner), createBody(RecordType.DIRECTORY, outer, "inner").asDeleted());
    assertThat(tree.getView().resolveId(file.toString()).path())
        .isEqualTo(MEDIA + "/outer/inner/kept.txt");

    put(RecordKey.ofEntity(outer), createBody(RecordType.DIRECTORY, inner, "outer"));
    assertThat(tree.getView().resolveId(file.toString()).path())
        .isEqualTo("/Devices/Lost and found/outer/inner/kept.txt");

    put(RecordKey.ofEntity(outer), createBody(RecordType.DIRECTORY, volume, "outer"));
    put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
    assertThat(listNames(MEDIA + "/outer")).isEmpty();
    assertThat(listNames("/Devices")).containsExactly("nas");
  }

  @Test
  void entryWhoseParentIsAFileMatchesByTheShownPath() {
    createFile(createFile(volume, "parent"), "child");
    assertThat(listNames("/Devices/Lost and found")).containsExactly("child");
    assertThat(tree.getView().search("path:parent child", ONE_ENTRY).totalCount()).isZero();
    assertThat(tree.getView().search("under:\"/Devices/Lost and found\"", ONE_ENTRY).totalCount())
        .isEqualTo(1);
  }

  @Test
  void aliasResolvesToItsTargetForReadsAndEdits() {
    Id old = createFile(volume, "a.jpg");
    Id target = createFile(volume, "a.jpg");
    put(RecordKey.ofEntity(old), Body.ofTombstone(RecordType.FILE));
    put(new RecordKey(old, Fields.ALIAS), Body.of(RecordType.PROPERTY, target, new byte[0]));
    editor.applyEdits(List.of(createFieldEdit(old, "rating", "4")));
    assertThat(tree.getView().statById(old.toString()).entry().recordId()).isEqualTo(target);
    assertThat(tree.getView().stat(MEDIA + "/a.jpg").attributes()).containsEntry("rating", "4");

    put(RecordKey.ofEntity(target), Body.ofTombstone(RecordType.FILE));
    put(new RecordKey(target, Fields.ALIAS), Body.of(RecordType.PROPERTY, old, new byte[0]));
    assertThat(tree.getView().findById(old)).isNull();
  }

  @Test
  void cursorKeepsItsSnapshotUntilItIsIdleTooLong() {
    createFile(volume, "a");
    Id last = createFile(volume, "c");
    PageRequest next = ONE_ENTRY.withCursor(tree.getView().list(MEDIA, ONE_ENTRY).nextCursor());
    createFile(volume, "b");
    put(RecordKey.ofEntity(last), Body.ofTombstone(RecordType.FILE));
    for (int repeat = 0; repeat < 3; repeat++) {
      now = now.plus(CursorStore.IDLE_TIMEOUT);
      Page<Entry> page = tree.getView().list(MEDIA, next);
      assertThat(page.entries()).extracting(Entry::name).containsExactly("c");
      assertThat(page.nextCursor()).isNull();
    }
    now = now.plus(CursorStore.IDLE_TIMEOUT).plusMillis(1);
    assertRefused(ErrorCode.CURSOR_EXPIRED, "list again", () -> tree.getView().list(MEDIA, next));
  }

  @Test
  void leastRecentlyUsedCursorExpiresAtTheCountLimit() {
    createFile(volume, "a");
    createFile(volume, "b");
    TreeView view = tree.getView();
    List<PageRequest> requests =
        IntStream.rangeClosed(0, CursorStore.MAX_CURSORS)
            .mapToObj(_ -> ONE_ENTRY.withCursor(view.list(MEDIA, ONE_ENTRY).nextCursor()))
            .toList();
    assertRefused(ErrorCode.CURSOR_EXPIRED, "expired", () -> view.list(MEDIA, requests.getFirst()));
    assertThat(view.list(MEDIA, requests.getLast()).entries()).hasSize(1);
  }

  @Test
  void invalidRequestsAreRefused() {
    createFile(volume, "a");
    createFile(volume, "b");
    TreeView view = tree.getView();
    String cursor = String.valueOf(view.list(MEDIA, ONE_ENTRY).nextCursor());
    assertRefused(
        ErrorCode.INVALID_REQUEST, "malformed", () -> view.list(MEDIA, ONE_ENTRY.withCursor("x")));
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "malformed",
        () -> view.list(MEDIA, ONE_ENTRY.withCursor(cursor + "99")));
    assertRefused(
        ErrorCode.CURSOR_EXPIRED,
        "restart",
        () -> new Tree(replica).getView().list(MEDIA, ONE_ENTRY.withCursor(cursor)));
    assertRefused(ErrorCode.INVALID_PATH, "..", () -> view.resolve(MEDIA + "/../media"));
    assertRefused(ErrorCode.NOT_A_DIRECTORY, "/a", () -> view.list(MEDIA + "/a", ONE_ENTRY));
    assertRefused(ErrorCode.NOT_FOUND, "\"tv\"", () -> view.resolve("/Devices/tv/media"));
    assertRefused(ErrorCode.NOT_FOUND, "ID", () -> view.statById(new Id(9, 9).toString()));
    assertRefused(ErrorCode.INVALID_RULE, "column", () -> view.search("size:>", ONE_ENTRY));
    assertRefused(
        ErrorCode.INVALID_REQUEST, "10000", () -> PageRequest.ofFirst(SortKey.NAME, false, 10_001));
    assertThat(view.resolve("devices//NAS/./media/").recordId()).isEqualTo(volume);
  }
}
