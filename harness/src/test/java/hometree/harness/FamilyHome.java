package hometree.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.harness.workload.FileKind;
import hometree.harness.workload.GeneratedFile;
import hometree.harness.workload.SamplePictures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Generates a home directory in which programs' files have the kinds and dates of the owner's. */
final class FamilyHome {
  private static final List<String> OWN_DIRECTORIES =
      List.of(
          "Pictures/Italy 2019",
          "Pictures/Photos Library.photoslibrary/originals/A",
          "Documents/Café",
          "Documents/Library",
          "Documents/Shed/build",
          "Documents/Wedding/vendor",
          "Desktop",
          "code/site");
  private static final List<String> PROGRAM_DIRECTORIES =
      List.of(
          "code/site/node_modules/left-pad",
          "code/site/node_modules/@scope/icons/docs",
          "code/site/dist",
          "code/site/.next/cache",
          "code/site/.git",
          "code/tool/target/doc",
          "code/app/build/reports",
          "code/thesis/env/lib/python3.12/site-packages/numpy",
          "code/thesis/env/share",
          "Videos/render cache",
          "Pictures/Photos Library.photoslibrary/resources/derivatives/A",
          "Pictures/Catalog Previews.lrdata/1",
          "Pictures/Italy 2019/@eaDir",
          "Downloads/album/__MACOSX",
          ".cache/thumbnails",
          ".local/share/Trash/files",
          ".config/editor",
          "Library/Caches/browser",
          "AppData/Local/Temp");
  private static final List<String> MARKERS =
      List.of(
          ".bashrc",
          ".profile",
          "code/site/package.json",
          "code/site/src/index.mts",
          "code/tool/Cargo.toml",
          "code/app/build.gradle",
          "code/thesis/env/pyvenv.cfg",
          "Videos/render cache/CACHEDIR.TAG");

  /** The owner's photos of 2019, by name. */
  final Map<String, Path> photos = new TreeMap<>();

  /** The owner's documents of the past two weeks, by name. */
  final Map<String, Path> recentDocuments = new TreeMap<>();

  final Path root;
  private final Random random;

  /** Writes the home. The names of the owner's files have numbers from {@code firstNumber}. */
  FamilyHome(Path root, int firstNumber) throws IOException {
    this.root = root;
    this.random = new Random(firstNumber);
    int number = firstNumber;
    for (String directory : OWN_DIRECTORIES) {
      for (int i = 0; i < 3; i++) {
        writeOwnFiles(directory + "/", number++);
      }
    }
    for (String directory : PROGRAM_DIRECTORIES) {
      writePhoto(directory + "/IMG_" + firstNumber + ".JPG", 2019);
      writeDocument(directory + "/README.md", 1);
      writeDocument(directory + "/LICENSE.txt", 2);
    }
    for (String marker : MARKERS) {
      writeDocument(marker, 3);
    }
    writeDocument("code/site/localhost.key", 3);
  }

  /** Copies a directory of the home with its modification times. */
  void copyDirectory(String relativePath, Path destination) throws IOException {
    Path source = root.resolve(relativePath);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = destination.resolve(source.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private void writeOwnFiles(String directory, int number) throws IOException {
    String photo = "IMG_" + number + ".JPG";
    photos.put(photo, writePhoto(directory + photo, 2019));
    writePhoto(directory + "._" + photo, 2019);
    writePhoto(directory + ".trashed-1700000000-" + photo, 2019);
    writePhoto(directory + "DSC_" + number + ".JPG", number % 2 == 0 ? 2018 : 2020);
    String document = "Letter " + number + ".docx";
    recentDocuments.put(document, writeDocument(directory + document, random.nextInt(12)));
    writeDocument(directory + "~$" + document, 0);
    writeDocument(directory + "._" + document, 0);
    writeDocument(directory + "Old letter " + number + ".docx", random.nextInt(17, 900));
  }

  private Path writePhoto(String path, int year) throws IOException {
    Instant taken =
        LocalDate.ofYearDay(year, random.nextInt(2, 360)).atTime(12, 0).toInstant(ZoneOffset.UTC);
    GeneratedFile photo =
        new GeneratedFile(
            0,
            0,
            path,
            FileKind.PHOTO,
            random.nextInt(500),
            0,
            taken.getEpochSecond(),
            random.nextLong());
    return writeFile(path, SamplePictures.createJpeg(photo), taken.plus(Duration.ofDays(400)));
  }

  private Path writeDocument(String path, int ageDays) throws IOException {
    return writeFile(
        path,
        (path + random.nextLong()).getBytes(UTF_8),
        Instant.now().minus(Duration.ofDays(ageDays)));
  }

  private Path writeFile(String path, byte[] content, Instant modified) throws IOException {
    Path file = root.resolve(path);
    Files.createDirectories(file.getParent());
    return Files.setLastModifiedTime(Files.write(file, content), FileTime.from(modified));
  }
}
