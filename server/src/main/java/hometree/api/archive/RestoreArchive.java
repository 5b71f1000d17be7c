package hometree.api.archive;

import hometree.backup.BackupService.RestorePage;
import hometree.backup.RawNames;
import hometree.backup.RestoredFile;
import hometree.content.ContentHandle;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import hometree.tree.column.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One restore as a ZIP archive, whose last member names what is not as it was. */
public final class RestoreArchive {
  private record FileKey(Id file, String path) {}

  private static final String REPORT_NAME = "NOT RESTORED.txt";
  private static final int MAX_REPORTED_FILES = 10_000;

  /** A ZIP file ends with a list of its entries, which is held in memory. */
  private static final long MAX_ARCHIVE_FILES =
      ResourceBudget.PROCESS.getShareBytes(HeapShare.JOBS) / 2048;

  private final Node node;
  private final Function<@Nullable String, RestorePage> readPage;
  private final Set<String> takenPaths = new HashSet<>(Set.of(Names.foldText(REPORT_NAME)));
  private final List<String> problems = new ArrayList<>();

  /** Why each copy of the latest listing could not be read. */
  private final Map<FileKey, String> failures = new LinkedHashMap<>();

  private List<RestorePage> pages;

  /** Lists the files with {@code readPage}, which takes a cursor, or null for the first page. */
  public RestoreArchive(Node node, Function<@Nullable String, RestorePage> readPage) {
    this.node = node;
    this.readPage = readPage;
    pages = listPages();
  }

  public void writeArchive(ZipWriter zip) throws IOException {
    pages.stream().flatMap(page -> page.warnings().stream()).distinct().forEach(problems::add);
    for (RestorePage page : pages) {
      for (RestoredFile file : page.files()) {
        writeEntry(page.volume(), file, zip);
      }
    }
    for (int count = 1; count < RestoredFile.MAX_ATTEMPT_COUNT && !failures.isEmpty(); count++) {
      retryFailures(zip);
    }
    failures.forEach((key, problem) -> addProblem(key.path(), problem));
    if (!problems.isEmpty()) {
      zip.writeText(REPORT_NAME, String.join("\r\n", problems) + "\r\n");
    }
    zip.finishArchive();
  }

  private void retryFailures(ZipWriter zip) throws IOException {
    pages = List.of();
    try {
      pages = listPages();
    } catch (HometreeException e) {
      return; // The files are named with their own failures.
    }
    for (RestorePage page : pages) {
      for (RestoredFile file : page.files()) {
        if (failures.remove(new FileKey(file.key().file(), file.path())) != null) {
          writeEntry(page.volume(), file, zip);
        }
      }
    }
  }

  private List<RestorePage> listPages() {
    List<RestorePage> result = new ArrayList<>(List.of(readPage.apply(null)));
    long fileCount = result.getLast().files().size();
    while (result.getLast().nextCursor() != null) {
      result.add(readPage.apply(result.getLast().nextCursor()));
      fileCount += result.getLast().files().size();
      if (fileCount > MAX_ARCHIVE_FILES) {
        throw new HometreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "an archive has at most %d files on this device: restore a subdirectory, or use `hometree backup restore`"
                .formatted(MAX_ARCHIVE_FILES));
      }
    }
    return result;
  }

  private void writeEntry(Id volume, RestoredFile file, ZipWriter zip) throws IOException {
    String path = file.path();
    if (file.getState() == RestoredFile.State.EMPTY_DIRECTORY && !path.isEmpty()) {
      path = reservePath(path);
      zip.writeDirectory(path.endsWith("/") ? path : path + "/");
    } else if (!file.key().version().isNone()) {
      ContentHandle handle;
      try {
        handle = openIntactCopy(volume, file);
      } catch (HometreeException e) {
        failures.put(new FileKey(file.key().file(), path), String.valueOf(e.getMessage()));
        return;
      }
      try (handle) {
        path = reservePath(path);
        zip.writeFile(path, handle, file.modifiedMillis());
      }
    }
    addProblem(path, file.getState().describeProblem());
    if (!RawNames.findNames(node.getReplica().getSnapshot(), file).isEmpty()) {
      addProblem(
          path, "its path is not UTF-8, and is escaped here; `hometree backup restore` keeps it");
    }
  }

  /** A member that has begun cannot be taken back. Opening a copy verifies only its first block. */
  private ContentHandle openIntactCopy(Id volume, RestoredFile file) {
    if (file.hasSeveralBlocks()) {
      var _ = node.getContentService().getCopyChecks().hashBackup(volume, file.key());
    }
    return node.getContentService().getBackupTransfers().openCopy(volume, file.key(), "its copy");
  }

  private String reservePath(String path) {
    String sanitized = ZipWriter.sanitizePath(path);
    String result = sanitized;
    for (int number = 2; !takenPaths.add(Names.foldText(result)); number++) {
      result = RestoredFile.addNumber(sanitized, number);
    }
    return result;
  }

  private void addProblem(String path, @Nullable String problem) {
    if (problem != null && problems.size() < MAX_REPORTED_FILES) {
      problems.add(path + ": " + problem);
    }
  }
}
