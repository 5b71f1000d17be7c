package hometree.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.column.Digests;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Side;
import hometree.tree.records.RecordView;
import hometree.tree.report.DiskUsage;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an album with a linked directory shows, and what a client that is limited to it reaches. */
class ScopeTest extends TreeFixture {
  private final Id beach = createPath("Holiday/day/beach.jpg");
  private final Id passport = createPath("Holiday/day/passport.jpg");
  private final Id diary = createPath("Holiday/Private/notes/diary.txt");

  @BeforeEach
  void linkDirectory() {
    editor.createFolder("/Album", "", List.of());
    editor.addLinks("/Album", List.of(resolveId("/Holiday")));
    setField(passport, "hidden", "true");
    setField(resolveId("/Holiday/Private"), "hidden", "true");
  }

  @Test
  void linkedDirectoryOmitsHiddenDescendants() {
    assertThat(listNames("/Album/Holiday")).containsExactly("day");
    assertThat(listNames("/Album/Holiday/day")).containsExactly("beach.jpg");
    assertThat(tree.getView().find("/Album/Holiday/day/passport.jpg")).isNull();
    assertThat(listNames(MEDIA + "/Holiday/day")).containsExactly("beach.jpg", "passport.jpg");

    TreeReader view = openScopedView("/Album");
    assertThat(view.resolveId(beach.toString()).name()).isEqualTo("beach.jpg");
    for (Id id : List.of(passport, diary)) {
      assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.resolveId(id.toString()));
    }
  }

  @Test
  void directoryOfASearchResultOpensByItsPath() {
    editor.createFolder("/Other", "", List.of());
    editor.addLinks("/Other", List.of(beach));
    TreeReader view = openScopedView("/Album");
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    assertThat(view.search("name:day", request).entries())
        .extracting(Entry::path)
        .contains("/Album/Holiday/day");

    assertThat(view.list("/Album/Holiday/day", request).entries())
        .extracting(Entry::name)
        .containsExactly("beach.jpg");
    assertThat(
            List.of(
                MEDIA,
                MEDIA + "/Holiday/day/passport.jpg",
                MEDIA + "/Holiday/day",
                "/Album/Holiday/day/passport.jpg",
                "/Other/beach.jpg"))
        .allMatch(path -> view.find(path) == null);
  }

  @Test
  void grantedDirectoryKeepsItsHiddenEntriesBelowALinkedOne() {
    TreeReader view = openScopedView("/Album", MEDIA + "/Holiday/day");
    assertThat(view.resolveId(passport.toString()).name()).isEqualTo("passport.jpg");
    PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, 10);
    assertThat(view.list(MEDIA + "/Holiday", request).entries())
        .extracting(Entry::name)
        .containsExactly("day");

    TreeReader nestedView = openScopedView("/Album", MEDIA + "/Holiday/Private/notes");
    assertThat(nestedView.list(MEDIA + "/Holiday", request).entries())
        .extracting(Entry::name)
        .containsExactly("day", "Private");
  }

  @Test
  void refusesAnEditThatAnotherFileOutsideTheScopeWouldShare() {
    Id salary = createPath("private/salary.txt");
    connectEntries(beach, salary);
    assertRefused(
        ErrorCode.FORBIDDEN, "shares its", () -> openScopedView("/Album").authorizeEdit(beach));

    deleteEntry(salary);
    assertThatCode(() -> openScopedView("/Album").authorizeEdit(beach)).doesNotThrowAnyException();
  }

  @Test
  void copyOutsideTheScopePreventsEditsOnlyIfAnAlbumWouldListIt() {
    Id backup = createComparedFile(volume, "form.txt", "blank");
    Id form = createComparedFile(resolveId("/Holiday"), "form.txt", "blank");
    connectEntries(backup, form);
    assertThatCode(() -> openScopedView("/Album").authorizeEdit(form)).doesNotThrowAnyException();

    setField(backup, "note", "primary");
    assertRefused(
        ErrorCode.FORBIDDEN, "shares its", () -> openScopedView("/Album").authorizeEdit(form));
  }

  @Test
  void grantOfADeletedDirectoryDoesNotFollowItsAnnotations() {
    Id granted = create(createBody(RecordType.DIRECTORY, volume, "School"));
    connectEntries(granted, resolveId("/Holiday"));
    put(RecordKey.ofEntity(granted), Body.ofTombstone(RecordType.DIRECTORY));

    TreeReader view = tree.getScopedView(List.of(granted.toString()));

    assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.resolveId(beach.toString()));
  }

  @Test
  void linkThatAnotherDirectoryInheritsGrantsItOnlyAfterADetachment() {
    Id linked = create(createBody(RecordType.DIRECTORY, volume, "School"));
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(linked));
    connectEntries(linked, resolveId("/Holiday"));
    put(RecordKey.ofEntity(linked), Body.ofTombstone(RecordType.DIRECTORY));

    assertThat(listNames("/Kids")).containsExactly("Holiday");
    TreeReader view = openScopedView("/Kids");
    assertThat(view.iterate("/Kids", 0)).isExhausted();
    assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.resolveId(beach.toString()));

    editor.detachEntry(resolveId("/Holiday"), Map.of(), Side.ENTRY);
    assertThat(openScopedView("/Kids").resolveId(beach.toString()).name()).isEqualTo("beach.jpg");
  }

  @Test
  void linkingADirectoryAgainGrantsItAfterItInheritedTheLink() {
    Id linked = create(createBody(RecordType.DIRECTORY, volume, "School"));
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(linked));
    connectEntries(linked, resolveId("/Holiday"));
    put(RecordKey.ofEntity(linked), Body.ofTombstone(RecordType.DIRECTORY));
    assertThat(openScopedView("/Kids").iterate("/Kids", 0)).isExhausted();

    editor.addLinks("/Kids", List.of(resolveId("/Holiday")));

    assertThat(openScopedView("/Kids").find("/Kids/Holiday/day/beach.jpg")).isNotNull();
  }

  @Test
  void directoryThatInheritedItsLinkIsGrantedWhenItIsNamedThroughTheAlbum() {
    Id linked = create(createBody(RecordType.DIRECTORY, volume, "School"));
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(linked));
    connectEntries(linked, resolveId("/Holiday"));
    put(RecordKey.ofEntity(linked), Body.ofTombstone(RecordType.DIRECTORY));

    List<String> grant =
        List.of(GrantedFolder.ofPath(tree.getView(), "/Kids/Holiday").encodeText());

    TreeReader view = tree.getScopedView(grant);
    assertThat(view.resolveId(beach.toString()).name()).isEqualTo("beach.jpg");
    assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.resolveId(passport.toString()));

    editor.removeLinks("/Kids", List.of(resolveId("/Holiday")));
    assertRefused(
        ErrorCode.NOT_FOUND,
        "no entry",
        () -> tree.getScopedView(grant).resolveId(beach.toString()));
  }

  @Test
  void inheritedLinkGrantsAFileOnlyWhileItHasTheLinkedContent() {
    Id form = createComparedFile(volume, "form.txt", "blank");
    Id copy = createComparedFile(volume, "copy.txt", "blank");
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(form));
    connectEntries(form, copy);
    deleteEntry(form);
    assertThat(listGrantedNames("/Kids")).containsExactly("copy.txt");

    rewriteFile(copy, "copy.txt");
    assertThat(listNames("/Kids")).containsExactly("copy.txt");
    assertThat(listGrantedNames("/Kids")).isEmpty();

    editor.addLinks("/Kids", List.of(copy));
    assertThat(listGrantedNames("/Kids")).containsExactly("copy.txt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkOfALimitedClientGrantsNoMoreThanTheLinkThroughWhichItSawTheFile(boolean isInherited) {
    Id form = createComparedFile(volume, "form.txt", "blank");
    Id copy = createComparedFile(volume, "copy.txt", "blank");
    editor.createFolder("/Kids/School", "", List.of());
    editor.addLinks("/Kids", List.of(isInherited ? form : copy));
    connectEntries(form, copy);
    deleteEntry(form);

    TreeEditor client = editor.withBindings(openScopedView("/Kids").listBindings(List.of(copy)));
    client.addLinks("/Kids/School", List.of(copy));
    client.removeLinks("/Kids", List.of(copy));
    assertThat(listGrantedNames("/Kids/School")).containsExactly("copy.txt");

    rewriteFile(copy, "copy.txt");
    assertThat(listGrantedNames("/Kids/School")).hasSize(isInherited ? 0 : 1);

    editor.addLinks("/Kids/School", List.of(copy));
    assertThat(listGrantedNames("/Kids/School")).containsExactly("copy.txt");
  }

  @Test
  void rewriteThatKeepsSizeAndMtimeEndsAnInheritedGrantBeforeItIsHashed() {
    Id form = create(createFileBody(volume, "form.txt", 100));
    Id copy = create(createFileBody(volume, "copy.txt", 100));
    putSha256(form, "blank");
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(form));
    connectEntries(form, copy);
    put(RecordKey.ofEntity(form), createFileBody(volume, "form.txt", 100).asDeleted());
    assertThat(listGrantedNames("/Kids")).containsExactly("copy.txt");

    put(RecordKey.ofEntity(copy), createFileBody(volume, "copy.txt", 100));
    assertThat(listGrantedNames("/Kids")).isEmpty();

    Id version = tree.getView().resolveId(copy.toString()).contentVersion();
    put(new RecordKey(copy, Fields.SHA256), Digests.encodeBody(version, computeDigest("blank")));
    assertThat(listGrantedNames("/Kids")).containsExactly("copy.txt");
  }

  @Test
  void unhidingAFileDoesNotGrantADifferentOneThatSharesItsFlag() {
    Id form = createComparedFile(resolveId("/Holiday"), "form.txt", "blank");
    connectEntries(form, passport);
    setField(form, "hidden", "false");

    assertThat(listNames("/Album/Holiday/day")).contains("passport.jpg");
    assertThat(openScopedView("/Album").find("/Album/Holiday/form.txt")).isNotNull();
    assertThat(openScopedView("/Album").find("/Album/Holiday/day/passport.jpg")).isNull();

    setField(passport, "hidden", "");
    assertThat(openScopedView("/Album").find("/Album/Holiday/day/passport.jpg")).isNotNull();
  }

  @Test
  void unhidingADirectoryDoesNotGrantTheFilesOfAnotherThatSharesItsFlag() {
    editor.createFolder("/Texts", "ext:txt", List.of());
    connectEntries(resolveId("/Holiday/day"), resolveId("/Holiday/Private"));
    setField(resolveId("/Holiday/day"), "hidden", "");

    assertThat(listNames("/Texts")).containsExactly("diary.txt");
    TreeReader view = openScopedView("/Album", "/Texts");
    assertThat(view.resolveId(beach.toString()).name()).isEqualTo("beach.jpg");
    assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.resolveId(diary.toString()));
  }

  @Test
  void pathOfALinkedFileOmitsDirectoriesOutsideTheScope() {
    Id cat = createPath("Divorce/cat.jpg");
    editor.addLinks("/Album", List.of(cat));
    setField(cat, "display_name", "pet.jpg");
    TreeReader view = openScopedView("/Album");

    assertThat(view.stat("/Album/pet.jpg").toString()).doesNotContain("Divorce");
    assertThat(view.statById(cat.toString()).path()).isEqualTo("/Album/pet.jpg");
    assertThat(view.resolveId(cat.toString()).path()).isEqualTo("/Album/pet.jpg");
    assertThat(searchPaths(view, "ext:jpg"))
        .containsExactly("/Album/Holiday/day/beach.jpg", "/Album/pet.jpg");
    assertThat(listStoredIds(view)).contains(cat).doesNotContain(volume, resolveId("/Divorce"));

    TreeReader widerView = openScopedView("/Album", MEDIA + "/Divorce");
    assertThat(widerView.stat("/Album/pet.jpg").path()).isEqualTo(MEDIA + "/Divorce/cat.jpg");
    assertThat(listStoredIds(widerView)).contains(volume, resolveId("/Divorce"));
  }

  /** Returns the IDs of the entries that a phone stores of {@code view}. */
  private static Stream<Id> listStoredIds(TreeReader view) {
    RecordView records = new RecordView(view.getRecordSource(), null);
    return Stream.concat(
        records.getVisibleRows().stream().mapToObj(records::getId),
        records.getOutline().getNodes().stream().map(node -> node.entry().recordId()));
  }

  @Test
  void searchTestsOnlyTheNamesOfDirectoriesInTheScope() {
    createPath("Divorce/Pets/cat.jpg");
    editor.addLinks("/Album", List.of(resolveId("/Divorce/Pets")));
    TreeReader view = openScopedView("/Album");

    for (String rule :
        List.of(
            "divorce",
            "path:Div",
            "under:" + MEDIA + "/Divorce",
            "under:" + MEDIA + "/Divorce/Pets",
            "a1 OR a2 OR a3 OR a4 OR a5 OR a6 OR divorce")) {
      assertThat(searchPaths(tree.getView(), rule)).as(rule).isNotEmpty();
      assertThat(searchPaths(view, rule)).as(rule).isEmpty();
    }
    for (String rule : List.of("pets ext:jpg", "path:Pets/cat", "name:cat.jpg -path:Divorce")) {
      assertThat(searchPaths(view, rule)).as(rule).containsExactly("/Album/Pets/cat.jpg");
    }
  }

  @Test
  void searchWarnsEquallyOfAbsentPathsAndPathsOutsideTheScope() {
    createPath("Divorce/Pets/cat.jpg");
    editor.addLinks("/Album", List.of(resolveId("/Divorce/Pets")));

    for (String path : List.of(MEDIA, MEDIA + "/Divorce", MEDIA + "/Absent")) {
      assertThat(openScopedView("/Album").summarizeSearch("tag:absent under:" + path).warnings())
          .singleElement()
          .asString()
          .contains("names no directory");
    }
    assertThat(openScopedView(MEDIA + "/Divorce").summarizeSearch("under:" + MEDIA).warnings())
        .isEmpty();
    assertThat(searchPaths(openScopedView(MEDIA + "/Divorce"), "under:" + MEDIA)).isNotEmpty();
  }

  @Test
  void omittedCopiesIncludeThoseWithAnotherSpellingOfATag() {
    Id first = createComparedFile(volume, "first.pdf", "same");
    Id second = createComparedFile(volume, "second.pdf", "same");
    editor.applyEdits(
        List.of(
            new Edit(first, Map.of(), List.of("Beach"), List.of(), Map.of()),
            new Edit(second, Map.of(), List.of("beach"), List.of(), Map.of())));
    editor.createFolder("/Best", "tag:beach", List.of());
    TreeReader view = openScopedView("/Best");
    Id listed = view.iterate("/Best", 0).next().recordId();

    for (String tag : List.of("Beach", "beach", "BEACH")) {
      assertThat(view.listOmittedCopies(listed, Fields.TAG_PREFIX + tag))
          .extracting(TreeReader.OmittedCopy::id)
          .containsExactly(listed.equals(first) ? second : first);
    }
    assertThat(view.listOmittedCopies(listed, Fields.TAG_PREFIX + "other")).isEmpty();
  }

  private static List<String> searchPaths(TreeReader view, String rule) {
    return view.search(rule, PageRequest.ofFirst(SortKey.NAME, false, 10)).entries().stream()
        .map(entry -> String.valueOf(entry.path()))
        .toList();
  }

  @Test
  void omittedCopyIsEditableOnlyIfTheRuleMatchesIt() {
    Id first = createComparedFile(volume, "first.pdf", "same");
    Id second = createComparedFile(volume, "second.pdf", "same");
    Id unmatched = createComparedFile(volume, "private.bak", "same");
    List.of(first, second, unmatched).forEach(id -> setField(id, "rating", "5"));
    editor.createFolder("/Best", "ext:pdf rating:5", List.of());
    TreeReader view = openScopedView("/Best");
    Id listed = view.iterate("/Best", 0).next().recordId();
    Id omitted = listed.equals(first) ? second : first;

    assertThatCode(() -> view.authorizeEdit(omitted)).doesNotThrowAnyException();
    assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.statById(omitted.toString()));
    assertRefused(ErrorCode.NOT_FOUND, "no entry", () -> view.authorizeEdit(unmatched));
    assertThat(view.listOmittedCopies(listed, Fields.RATING))
        .extracting(TreeReader.OmittedCopy::id)
        .containsExactly(omitted);
  }

  @Test
  void historyOfAFileOmitsItsEarlierNames() {
    Id file = create(createFileBody(volume, "divorce.txt", 100));
    put(RecordKey.ofEntity(file), createFileBody(resolveId("/Holiday"), "plan.txt", 100));

    assertThat(openScopedView("/Album").statById(file.toString()).history())
        .singleElement()
        .extracting(RevisionInfo::value)
        .asString()
        .startsWith("plan.txt");
  }

  @ParameterizedTest
  @CsvSource({"blank, 2000, false, 1", "blank, 2000, true, 1", "salary, 0, false, 0"})
  void inheritedLinkGrantsAFileByItsDigestDespiteItsMtime(
      String content, long modifiedMillis, boolean hasFingerprint, int expectedCount) {
    Id form = create(createFileBody(volume, "form.txt", 100));
    putSha256(form, "blank");
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(form));
    byte[] name = "copy.txt".getBytes(UTF_8);
    Id copy =
        create(
            new Body(
                RecordType.FILE, false, volume, name, 100, modifiedMillis, Body.NO_DATE, Id.NONE));
    if (hasFingerprint) {
      putFingerprint(copy, Fingerprint.ofWholeFile(computeDigest(content)));
    } else {
      putSha256(copy, content);
    }
    connectEntries(form, copy);
    put(RecordKey.ofEntity(form), createFileBody(volume, "form.txt", 100).asDeleted());

    assertThat(listGrantedNames("/Kids")).hasSize(expectedCount);
  }

  @Test
  void inheritedLinkGrantsAFileThatReplacesTheLinkedOneAtItsPath() {
    Id form = createComparedFile(volume, "form.txt", "blank");
    editor.createFolder("/Kids", "", List.of());
    editor.addLinks("/Kids", List.of(form));
    deleteEntry(form);
    connectEntries(form, createComparedFile(volume, "form.txt", "saved"));

    assertThat(listGrantedNames("/Kids")).containsExactly("form.txt");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tag:todo", "todo", "rating:5", "note:shared", "ext:doc -tag:private", "ext:doc"})
  void editOfAnotherFileDoesNotBringARewrittenCopyIntoARuleFolder(String rule) {
    Id form = createComparedFile(volume, "form.doc", "blank");
    Id copy = createComparedFile(volume, "copy.doc", "blank");
    editor.applyEdits(List.of(createTagEdit(copy, List.of("private"), List.of())));
    connectEntries(form, copy);
    editor.applyEdits(List.of(createTagEdit(form, List.of("todo"), List.of("private"))));
    setField(form, "rating", "5");
    setField(form, "note", "shared");
    if (rule.equals("ext:doc")) {
      setField(copy, "hidden", "true");
      setField(form, "hidden", "");
    }
    rewriteFile(copy, "copy.doc");
    editor.createFolder("/Kids", rule, List.of());

    assertThat(listNames("/Kids")).containsExactly("copy.doc", "form.doc");
    assertThat(listGrantedNames("/Kids")).containsExactly("form.doc");
  }

  @Test
  void annotationsOfARewrittenCopyOutsideTheScopeAreWithheld() {
    Id form = createComparedFile(volume, "form.doc", "blank");
    Id copy = createComparedFile(volume, "copy.doc", "blank");
    editor.applyEdits(List.of(createTagEdit(form, List.of("todo"), List.of())));
    connectEntries(form, copy);
    editor.applyEdits(List.of(createTagEdit(copy, List.of("payroll"), List.of())));
    editor.createFolder("/Kids", "name:form.doc", List.of());
    assertThat(openScopedView("/Kids").stat("/Kids/form.doc").tags())
        .containsExactly("payroll", "todo");
    RecordView before = new RecordView(openScopedView("/Kids").getRecordSource(), null);

    rewriteFile(copy, "copy.doc");
    RecordView after = new RecordView(openScopedView("/Kids").getRecordSource(), before);
    assertThat(after.getDifference().annotationRows().stream().mapToObj(after::getId))
        .contains(form);

    setField(copy, "note", "salary");
    TreeReader view = openScopedView("/Kids");
    assertThat(view.stat("/Kids/form.doc").toString())
        .contains("todo")
        .doesNotContain("payroll", "salary");
    assertThat(searchPaths(view, "note:salary")).isEmpty();
    assertThat(searchPaths(view, "tag:payroll")).isEmpty();
    assertThat(searchPaths(view, "tag:todo -note:salary")).containsExactly("/Kids/form.doc");
  }

  @Test
  void ruleGrantsARewrittenCopyThatMatchesWithoutInheritedAnnotations() {
    Id form = createComparedFile(volume, "form.doc", "blank");
    Id copy = createComparedFile(volume, "copy.doc", "blank");
    editor.applyEdits(List.of(createTagEdit(form, List.of("todo", "school"), List.of())));
    setField(form, "note", "shared");
    connectEntries(form, copy);
    deleteEntry(form);
    rewriteFile(copy, "copy.doc");
    editor.applyEdits(List.of(createTagEdit(copy, List.of("todo"), List.of())));
    editor.createFolder("/Kids", "ext:doc tag:todo -salary", List.of());

    assertThat(listGrantedNames("/Kids")).containsExactly("copy.doc");
  }

  @Test
  void diskUsageOfAnAlbumOmitsHiddenDescendants() {
    assertThat(Stream.of("/Album", "/Album/Holiday", MEDIA + "/Holiday"))
        .map(path -> DiskUsage.measurePath(tree.getView(), path, 10).total().fileCount())
        .containsExactly(1L, 1L, 3L);
  }

  @Test
  void historyOfAFolderOmitsPathsOutsideTheScope() {
    editor.createFolder("/Parents", "", List.of());
    editor.createFolder("/Parents/Pictures", "", List.of());
    editor.moveFolder("/Parents/Pictures", "/Kids");

    assertThat(openScopedView("/Kids").stat("/Kids").history())
        .extracting(RevisionInfo::value)
        .containsExactly("/Kids");
  }

  private void putSha256(Id file, String content) {
    put(new RecordKey(file, Fields.SHA256), Digests.encodeBody(file, computeDigest(content)));
  }

  private void rewriteFile(Id file, String name) {
    put(RecordKey.ofEntity(file), createFileBody(volume, name, 200));
  }

  private List<String> listGrantedNames(String path) {
    return openScopedView(path)
        .list(path, PageRequest.ofFirst(SortKey.NAME, false, 10))
        .entries()
        .stream()
        .map(Entry::name)
        .toList();
  }

  private Id resolveId(String relativePath) {
    return tree.getView().resolve(MEDIA + relativePath).recordId();
  }

  private TreeReader openScopedView(String... paths) {
    return tree.getScopedView(
        Stream.of(paths).map(path -> tree.getView().resolve(path).id()).toList());
  }
}
