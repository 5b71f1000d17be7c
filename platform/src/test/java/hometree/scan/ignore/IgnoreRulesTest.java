package hometree.scan.ignore;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.scan.FaultyFileSystem;
import hometree.scan.ScanTestBase;
import hometree.scan.TestDevice;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.VolumeStatus;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IgnoreRulesTest extends ScanTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *.log             | a/b/x.log   | true
          *.log             | x.logs      | false
          /build            | build/      | true
          /build            | a/build/    | false
          cache/            | a/cache/    | true
          cache/            | a/cache     | false
          a/*.txt           | a/b/x.txt   | false
          a/**/x.txt        | a/x.txt     | true
          a/**/x.txt        | a/b/c/x.txt | true
          a/**              | a/          | false
          a/**              | a/b         | true
          IMG_[0-9]?.jpg    | img_1a.JPG  | true
          IMG_[!0-9]?.jpg   | img_1a.JPG  | false
          *.log;!keep.log   | keep.log    | false
          !keep.log;*.log   | keep.log    | true
          !.ssh             | .ssh/       | false
          \\#notes          | #notes      | true
          ;# comment        | # comment   | false
          cafe\u0301        | CAFÉ        | true
          a+b(c)            | a+b(c)      | true
          """)
  void followsGitignoreSyntax(String lines, String pathText, boolean expected) throws IOException {
    writeFile(".hometreeignore", lines.replace(';', '\n'));
    attachFiles(pathText.endsWith("/") ? pathText + "file" : pathText);

    assertThat(laptop.findEntry(VolumePath.parse(pathText).toString()) == null).isEqualTo(expected);
  }

  @Test
  @RequiresPrograms("git")
  void randomNestedFilesAgreeWithGit() throws Exception {
    List<String> elements =
        List.of(
            "a",
            "b",
            "1",
            "-",
            "*",
            "*",
            "?",
            "**",
            "/",
            "/",
            "**/",
            "/**",
            "[a-b]",
            "[!a]",
            "[^1]",
            "[]a]",
            "[b-a]",
            "[a-]",
            "[\\]1]",
            "[[:digit:]]",
            "[[:alpha:]1]",
            "[[:none:]]",
            "[a",
            "\\*",
            "\\ ");
    List<String> files =
        List.of(
            "1",
            "ab",
            "a1",
            "-",
            "a ",
            "*",
            "a/1",
            "a/ab",
            "a/a/b",
            "a/b/a",
            "b/a/1",
            "b/b",
            "ba/a/b/1");
    Random random = new Random(1);
    List<String> paths = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      for (String directory : List.of("", "/a")) {
        StringBuilder text = new StringBuilder();
        for (int line = 0; line < 4; line++) {
          String pattern =
              random
                  .ints(1 + random.nextInt(4), 0, elements.size())
                  .mapToObj(elements::get)
                  .collect(Collectors.joining());
          // hometree reads "//" as "/". Unlike its manual, git lets "a**/" cross directories.
          text.append(random.nextInt(4) == 0 ? "!" : "")
              .append(pattern.replaceAll("//+", "/").replaceAll("([^/*])\\*+", "$1*"))
              .append('\n');
        }
        writeFile("case" + index + directory + "/.hometreeignore", text.toString());
        writeFile("case" + index + directory + "/.gitignore", text.toString());
      }
      for (String file : files) {
        paths.add("case" + index + "/" + file);
      }
    }
    attachFiles(paths.toArray(String[]::new));
    Set<String> indexed = laptop.listEntries().keySet();

    runCommand("git", "init", "-q", disk.toString());
    Process git =
        new ProcessBuilder(
                "git", "-C", disk.toString(), "-c", "core.excludesFile=", "check-ignore", "--stdin")
            .redirectInput(Files.write(temporary.resolve("paths"), paths).toFile())
            .start();
    List<String> expected = git.inputReader().readAllLines();
    assertThat(expected).hasSizeBetween(paths.size() / 10, paths.size() * 9 / 10);
    assertThat(paths.stream().filter(path -> indexed.contains(path) == expected.contains(path)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void unnormalizedIgnoreFileEqualsCleanOne(String charset) throws IOException {
    attachFiles("a.jpg", "My Files/x", "node_modules/y", "kept");
    String text = "\uFEFF  *.JPG  \r\n“my files”\r\n\r\nNode_Modules/\r\n";
    Files.writeString(disk.resolve(".hometreeignore"), text, Charset.forName(charset));
    laptop.rescan();

    assertThat(laptop.listEntries()).containsOnlyKeys(".hometreeignore", "kept");
  }

  @Test
  void warningQuotesFirstLineWithoutByteOrderMark() throws IOException {
    writeFile(".hometreeignore", "\uFEFF[unclosed");

    assertThat(attachFiles("kept").warnings())
        .singleElement()
        .satisfies(warning -> assertThat(warning.message()).contains("line 1, \"[unclosed\""));
  }

  @Test
  void absolutePathInsideTheVolumeEqualsAnchoredPattern() throws IOException {
    writeFile(".hometreeignore", disk + "/private/\n*.log\n!" + disk + "/kept.log");
    attachFiles("private/secret", "a/private/public", "kept.log");

    assertThat(laptop.listEntries())
        .containsOnlyKeys(".hometreeignore", "a", "a/private", "a/private/public", "kept.log");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Photos [2019]                | Photos [2019]/x
          $HOME/Private                | Private/x
          ~/Documents/tax.pdf          | Documents/tax.pdf
          /home/ann/Private/           | Private/x
          /mnt/data/photos/Private     | Private/x
          C:\\Users\\Ann\\Private      | Private/x
          %USERPROFILE%\\Private       | Private/x
          disk/Private                 | Private/x
          Private # mine               | Private/x
          ~/Photos [2019]/  # mine     | Photos [2019]/x
          Documents\\Private           | Documents/Private/x
          Private\\                    | Private/x
          private[                     | private[
          *.{jpg,png}                  | a/x.png
          *.jpg, *.png                 | a/x.png
          - Private                    | Private/x
          (?d)(?i)private              | Private/x
          "My Files"/                  | My Files/x
          Documents > Private          | Documents/Private/x
          Private/*.*                  | Private/2019/x.pdf
          /Devices/laptop/docs/Private | Private/x
          tax%202019.pdf               | tax 2019.pdf
          .pdf                         | a/x.pdf
          .*\\.kdbx$                   | a/x.kdbx
          '#private'                   | #private/x
          Mum's                        | Mum’s/x
          * Private                    | Private/x
          2. Private                   | Private/x
          - [ ] Private:               | Private/x
          Private,Docs                 | a/Docs/x
          Private;Docs                 | Private/x
          .kdbx                        | a/x.kdbx
          Cafe                         | Café/x
          Résumé*                      | resume-2019.pdf
          Bank/c                       | Documents/Bank/c
          + Cafe/*.pdf, Docs           | a/Café/x.pdf
          Tax 2019                     | Tax (2019)/x
          tax return.pdf               | Tax_Return.pdf
          """)
  void lineThatMissesWhatItNamesIsReportedAndLeaksNothing(String line, String secret)
      throws IOException {
    writeFile(".hometreeignore", "# mine\n" + line);
    VolumeStatus status = attachFiles(secret, "kept");

    assertThat(laptop.listEntries()).containsKey("kept").doesNotContainKey(secret);
    assertThat(status.warnings())
        .singleElement()
        .satisfies(warning -> assertThat(warning.message()).contains("line 2", line));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "my\u00a0tax1.pdf",
        "\u200bmy tax1.pdf\u200e",
        "my tax1.pdf\t",
        "./my tax[[:digit:]].pdf",
        "Icon[\r]\nIcon\r\r\n#Thumbnails\n._*\n*.pdf\n",
        "a\r*.pdf\r"
      })
  void typedLineMatchesWithoutReport(String text) throws IOException {
    writeFile(".hometreeignore", text);

    assertThat(attachFiles("my tax1.pdf", "Icon").warnings()).isEmpty();
    assertThat(laptop.listEntries()).containsOnlyKeys(".hometreeignore", "Icon");
  }

  @Test
  void unusedTemplateLinesAreNotReported() throws IOException {
    writeFile(
        ".hometreeignore",
        """
        _site
        .idea
        .git
        .gradle
        *.log
        *,cover
        * 2.*
        /build
        cache/
        docs/_build/
        Temporary Items
        ()/''
        """);
    String[] paths = {
      "Site/Idea/log", "a.git/build.gradle", "a/build/cache", "docs/build/cover", "Items/2.jpg"
    };

    assertThat(attachFiles(paths).warnings()).isEmpty();
    assertThat(laptop.listEntries()).containsKeys(paths);
  }

  @Test
  void patternWithManyStarsIsMatchedPromptly() throws IOException {
    writeFile(".hometreeignore", "*a".repeat(50) + "*b*");
    attachFiles("a".repeat(250), "a".repeat(250) + "b");

    assertThat(laptop.listEntries()).containsOnlyKeys(".hometreeignore", "a".repeat(250));
  }

  @ParameterizedTest
  @CsvSource({"Windows-1252, Windows-1252", "UTF-16LE, UTF-16", "UTF-32, UTF-32"})
  void otherEncodingStopsScanAndIsNamed(String charset, String expected) throws IOException {
    Files.writeString(disk.resolve(".hometreeignore"), "Privé\n", Charset.forName(charset));

    assertThat(attachFiles("Privé/secret").message()).contains(".hometreeignore", expected);
    assertThat(laptop.listEntries()).isEmpty();
  }

  @Test
  void unusableNestedFileStopsOnlyItsDirectory() throws IOException {
    attachFiles("a/Privé/old");
    Files.writeString(disk.resolve("a/.hometreeignore"), "Privé", StandardCharsets.ISO_8859_1);
    writeFile("a/Privé/new", "");
    writeFile("kept", "");

    assertThat(laptop.rescan().problems())
        .singleElement()
        .satisfies(problem -> assertThat(problem.message()).contains("a/.hometreeignore"));
    assertThat(laptop.listEntries()).containsKey("kept").doesNotContainKey("a/Privé/new");
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> laptop.open(laptop.findEntry("a/Privé/old")));
  }

  @Test
  void nestedFileAppliesToItsSubtreeWithoutRescan() throws IOException {
    laptop.faults.isWatched = true;
    attachFiles("a/b/c/secret", "other/secret");
    Path file = writeFile("a/.hometreeignore", "secret");
    waitUntil("the file leaves", () -> laptop.findEntry("a/b/c/secret") == null);
    assertThat(laptop.findEntry("other/secret")).isNotNull();
    moveEntry("other", "a/b/other");
    waitUntil(
        "the moved file leaves",
        () ->
            laptop.findEntry("a/b/other") != null && laptop.findEntry("a/b/other/secret") == null);
    Files.delete(file);
    waitUntil("the file returns", () -> laptop.findEntry("a/b/c/secret") != null);
  }

  @Test
  void nestedFileAppliesInADirectoryOfSeveralChunks() throws IOException {
    writeFile("large/.hometreeignore", "*");
    attachFiles(
        IntStream.range(0, 3000).mapToObj(index -> "large/" + index).toArray(String[]::new));

    assertThat(laptop.listEntries()).containsOnlyKeys("large");
  }

  @Test
  void newlyIgnoredFileIsNotServedWithoutANotification() throws IOException {
    attachFiles("a/secret", "a/public");
    waitUntil("the scanner is idle", () -> !laptop.volumes.isScanning());
    writeFile("a/.hometreeignore", "secret");

    assertFailure(ErrorCode.NOT_FOUND, () -> laptop.open(laptop.findEntry("a/secret")));
    laptop.open(laptop.findEntry("a/public")).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state/format", "copy/api.json", "profile/prefs.js", "home/.bashrc"})
  void failedSystemCallIndexesNoCredentials(String failingPath) throws IOException {
    writeFile("state/format", "hometree state 3");
    writeFile("copy/api.json", "{\"url\":\"http://127.0.0.1\",\"token\":\"secret\"}");
    attachFiles(
        "state/lan.json",
        "profile/prefs.js",
        "profile/cookies.sqlite",
        "home/.bashrc",
        "home/snap/token");
    Set<String> expected = laptop.listEntries().keySet();
    FaultyFileSystem.Hook fault =
        path -> {
          if (path.toString().equals(failingPath)) {
            throw new IOException("Too many open files");
          }
        };
    laptop.faults.beforeOpening = fault;
    laptop.faults.beforeReadingStatus = fault;

    VolumeStatus status = laptop.rescan();

    assertThat(laptop.listEntries()).containsOnlyKeys(expected);
    assertThat(status.problems()).anyMatch(problem -> problem.message().contains("open files"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/media/jo/TRAVEL/Private", "/share/external/disk/Private"})
  void absolutePathFromAnotherMountPointStillApplies(String line) throws IOException {
    writeFile(".hometreeignore", line);

    assertThat(attachFiles("Private/diary", "media/film").warnings()).hasSize(1);
    assertThat(laptop.listEntries()).containsKey("media/film").doesNotContainKey("Private");
  }

  @Test
  void anchoredPatternOfADeletedCopyDoesNotIgnoreTheOriginal() throws IOException {
    writeFile("Photos/.hometreeignore", "/Old laptop/Photos/2019");

    assertThat(attachFiles("Photos/2019/beach").warnings()).isEmpty();
    assertThat(laptop.listEntries()).containsKey("Photos/2019/beach");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absolutePathFromAnUnconventionalMountPointStillApplies(
      boolean changesHost, @TempDir Path otherRoot) throws IOException {
    writeFile(".hometreeignore", disk + "/Private\n/build/docs");
    writeFile("docs/.hometreeignore", disk + "/docs/Tax");
    attachFiles("Private/diary", "docs/Tax/return", "docs/manual");
    TestDevice host = changesHost ? createSyncedDevice("nas") : laptop;
    // No heuristic relates the two mount points: they share neither a prefix nor a last name.
    Path moved = Files.move(disk, Files.createDirectory(otherRoot.resolve("x")).resolve("usb"));

    host.volumes.addVolume(moved, "disk", false, true);

    assertThat(host.rescan().warnings()).hasSize(2);
    assertThat(host.listEntries())
        .containsKey("docs/manual")
        .doesNotContainKeys("Private", "docs/Tax");
  }
}
