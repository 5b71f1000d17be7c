package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.column.Names;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTest extends TreeFixture {
  @Test
  void wordFindsNamesDirectoriesTagsAndNotes() {
    createPath("Italy 2019/beach.jpg");
    createPath("Vitaly/portrait.jpg");
    Id tagged = createPath("tagged.jpg");
    Id noted = createPath("noted.pdf");
    editor.putFolder("/Italy", "italy", List.of());
    assertThat(listNames("/Italy")).containsExactly("beach.jpg");
    editor.applyEdits(List.of(createTagEdit(tagged, List.of("Italy 2019"), List.of())));
    setField(noted, "note", "Tickets\nto Italy");

    assertThat(searchPaths("Italy"))
        .containsExactly("Italy 2019/beach.jpg", "Italy 2019", "noted.pdf", "tagged.jpg", "Vitaly");
    assertThat(searchPaths("italy kind:photo"))
        .containsExactly("Italy 2019/beach.jpg", "tagged.jpg");
    assertThat(searchPaths("kind:photo !italy")).containsExactly("Vitaly/portrait.jpg");
    assertThat(searchPaths("Italy 2019/beach.jpg")).containsExactly("Italy 2019/beach.jpg");
    assertThat(searchPaths("italy match:exact")).isEmpty();
    assertThat(listNames("/Italy")).containsExactly("beach.jpg", "noted.pdf", "tagged.jpg");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          cafe          | Café.jpg
          café          | CAFE.jpg
          name:cafe.*   | Cafe\u0301.jpg
          path:zurich   | Zürich.jpg
          Mum’s         | Mum's recipes.pdf
          mum's         | Mum’s recipes.pdf
          mums          | Mum's recipes.pdf
          lodz tromso   | Łódź – Tromsø.pdf
          oeuvre        | Œuvre.pdf
          istanbul      | İstanbul.jpg
          nguyen        | Nguyễn.pdf
          αθηνα         | Αθήνα.jpg
          елка          | Ёлка.jpg
          abc1          | ＡＢＣ１.jpg
          "tax return"  | Tax_Return.pdf
          tax-return    | tax — return.pdf
          "10.15 AM"    | Screenshot at 10.15\u202FAM.png
          """)
  void foldsAccentsAndPunctuationUnlessExact(String rule, String name) {
    createPath(name);
    for (int i = 0; i < 10; i++) {
      createPath("other " + i);
    }
    assertThat(searchPaths(rule)).containsExactly(name);
    assertThat(searchPaths(rule + " match:exact")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Rome - day 1.jpg",
        "Rome -day 1.jpg",
        "Rome – day 1",
        "IMG_1 (2).JPG",
        "a) intro.docx",
        "Re: hello.eml",
        "Note: call back.txt",
        "Size: large.pdf",
        "DO NOT DELETE.txt",
        "!important.txt",
        "-draft.pdf",
        "- notes (1).txt",
        "--help.txt",
        "-5 degrees.jpg",
        "12\" single.mp3",
        "Or else.pdf",
        "Tom & Jerry",
        "'90s and '80s.m4a",
        "what?.png",
        "a\\b.7z",
        "x=1, y=2.csv",
        "#1 [final].pdf",
        "Budget -final.markdown",
        "backup -old.001",
        "a) intro.webarchive",
        "Smith, John"
      })
  void pastedNameFindsItsFile(String name) {
    createPath(name);
    createPath("unrelated.bin");
    assertThat(searchPaths(name)).containsExactly(name);
  }

  @ParameterizedTest
  @CsvSource({
    "today, 2024-03-06, 2024-03-07",
    "Yesterday, 2024-03-05, 2024-03-05",
    "this week, 2024-03-04, 2024-03-07",
    "last week, 2024-02-26, 2024-03-03",
    "past week, 2024-02-28, 2024-03-07",
    "last-month, 2024-02-01, 2024-02-29",
    "this-year, 2024-01-01, 2024-03-07",
    "last year, 2023-12-30, 2023-12-31"
  })
  void namedPeriodsFollowTheReferenceDate(String period, String firstDay, String lastDay) {
    put(
        RecordKey.ofHousehold(Fields.PRESENCE_PREFIX + NAS),
        BodyCodec.encodePresence(new Presence(List.of(), LocalDate.of(2024, 3, 6))));
    LocalDate.of(2023, 12, 30)
        .datesUntil(LocalDate.of(2024, 3, 8))
        .forEach(day ->
            create(
                new Body(
                    RecordType.FILE,
                    false,
                    volume,
                    Names.foldToBytes(day.toString()),
                    1,
                    day.toEpochDay() * 86_400_000,
                    Body.NO_DATE,
                    Id.NONE)));
    assertThat(searchPaths("modified:" + period)).startsWith(firstDay).endsWith(lastDay);
  }

  @ParameterizedTest
  @CsvSource({
    "index.mts, 4000, code", "index.d.mts, 3000000, code", "00001.MTS, 500, video",
    "00002.mts, 500, video", "holiday.mts, 96000, video", "news.ts, 900000001, video",
    "main.ts, 1880, code", "lib.dom.d.ts, 1300000, code", "talk.key, 800000, document",
    "server.key, 1704, other", "go.mod, 300, other", "MOV001.MOD, 9000000, video",
    "graph.dot, 700, code", "letter.dot, 25600, document"
  })
  void sharedExtensionHasTheKindOfItsFormat(String name, long size, String kind) {
    create(createFileBody(volume, name, size));
    editor.putFolder("/Kinds", "ext:" + Names.getExtension(name), List.of("kind"));
    assertThat(searchPaths("kind:" + kind)).containsExactly(name);
    assertThat(listNames("/Kinds")).containsExactly(kind);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/home/me/My trip/day 1.jpg",
        "C:\\Users\\me\\day 1.jpg",
        "\"C:\\Users\\me\\day 1.jpg\"",
        "'/home/me/My trip/day 1.jpg' ",
        "/Users/me/My\\ trip/day\\ 1.jpg",
        "file:///home/me/My%20trip/day%201.jpg",
        MEDIA + "/My trip/day 1.jpg",
        "day 1~at4i2v3gbv.jpg"
      })
  void pastedPathOrUniqueNameFindsItsFile(String text) {
    createPath("My trip/day 1.jpg");
    createPath("My trip/day 2.jpg");
    assertThat(searchPaths(text)).containsExactly("My trip/day 1.jpg");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"-\"draft.pdf\"", "-.pdf", "-*.pdf", "-name:draft.pdf", "-a.b -draft.pdf"})
  void negationThatIsNoFileNameExcludes(String rule) {
    createPath("draft.pdf");
    createPath("final.txt");
    assertThat(searchPaths(rule)).containsExactly("final.txt");
  }

  @Test
  void negationBeforeAnUncommonExtensionStillExcludesOtherNames() {
    createPath("Budget final.markdown");
    createPath("Budget.txt");
    assertThat(searchPaths("Budget -final.markdown")).containsExactly("Budget.txt");
    createPath("-final.markdown");
    assertThat(searchPaths("-final.markdown"))
        .containsExactlyInAnyOrder("Budget.txt", "-final.markdown");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Budget -final", "Budget -v1.2", "Budget NOT final"})
  void nameWithANegationAndNoExtensionFindsItsFile(String name) {
    createPath(name);
    createPath(name + " 2");
    createPath("Budget.txt");
    assertThat(searchPaths(name)).containsExactlyInAnyOrder(name, "Budget.txt");
  }

  @Test
  void nameWithANegationAndNoExtensionFindsItsFileInAFolder() {
    createPath("Budget -final");
    editor.putFolder("/Quoted", "\"Budget -final\"", List.of());
    editor.putFolder("/Unquoted", "Budget -final", List.of());

    assertThat(listNames("/Quoted")).containsExactly("Budget -final");
    createPath("Budget -final 2");
    createPath("Budget.txt");
    assertThat(listNames("/Unquoted")).containsExactlyInAnyOrder("Budget -final", "Budget.txt");
  }

  @Test
  void nameWithANegationFindsItsDirectory() {
    createPath("Budget -final/sheet.ods");
    assertThat(searchPaths("Budget -final")).containsExactly("Budget -final");
  }

  @Test
  void namesAreInNaturalOrder() {
    List<String> names =
        List.of(
            "9",
            "10",
            "99999999",
            "100000000",
            "20000000000000000000000",
            "Eclair",
            "Ecole",
            "École",
            "Edam",
            "scan 1",
            "Scan 01",
            "Scan 2",
            "Scan 2b",
            "Scan 010",
            "Scan 11",
            "Zoo");
    for (String name : names.reversed()) {
      createFile(volume, name);
      editor.putFolder("/Albums/" + name, "", List.of());
    }
    assertThat(listNames(MEDIA)).isEqualTo(names);
    assertThat(listNames("/Albums")).isEqualTo(names);
  }

  @Test
  void storedRuleOpensAlthoughItWouldBeRefusedNow() {
    createPath("video still.jpg");
    create(BodyCodec.encodeFolder(Id.NONE, new Folder("Old", "kind:photo video", List.of())));
    assertThat(listNames("/Old")).containsExactly("video still.jpg");
  }

  @Test
  void underSelectsTheDirectoryWithItsSpelling() {
    for (String name : List.of("Photos", "photos")) {
      createFile(create(createBody(RecordType.DIRECTORY, volume, name)), "beach.jpg");
    }

    assertThat(searchPaths("under:" + MEDIA + "/Photos"))
        .singleElement()
        .asString()
        .startsWith("Photos~");
  }

  @Test
  void wordWithSeparatorsMatchesAlikeInAnUpdatedListing() {
    createPath("report (1).pdf");
    for (int index = 0; index < 200; index++) {
      createFile(volume, "other" + index + "x.txt");
    }
    editor.createFolder("/Duplicates", "\"(1)\"", List.of());
    assertThat(listNames("/Duplicates")).containsExactly("report (1).pdf");

    createPath("Day 1/beach.jpg");

    assertThat(listNames("/Duplicates")).containsExactly("report (1).pdf");
  }

  @Test
  void ruleWithinTheLimitIsAcceptedAlthoughItsCanonicalFormIsLonger() {
    createPath("holiday-photo-007.jpg");
    String rule =
        IntStream.range(0, 180)
            .mapToObj("holiday-photo-%03d.jpg"::formatted)
            .collect(Collectors.joining(",", "name:", ""));

    assertThat(searchPaths(rule)).containsExactly("holiday-photo-007.jpg");
  }

  @Test
  void detailsOfACursorComeFromItsSnapshot() {
    createPath("first.cr2");
    Id second = createPath("second.cr2");
    String cursor =
        tree.getView().search("ext:cr2", PageRequest.ofFirst(SortKey.NAME, false, 1)).nextCursor();
    editor.applyEdits(List.of(createTagEdit(second, List.of("later"), List.of())));
    Entry entry = tree.getView().findById(second);

    assertThat(tree.getView().findDetails(entry, cursor).tags()).isEmpty();
    assertThat(tree.getView().findDetails(entry, null).tags()).containsExactly("later");
  }
}
