package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.DownloadWindow;
import hometree.cli.client.Entries;
import hometree.cli.client.RemoteFile;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.OutputFile;
import hometree.cli.output.ProgressBar;
import hometree.model.ErrorCode;
import hometree.runtime.SpooledList;
import hometree.runtime.SystemTaskRunner;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Copy a file, directory or virtual folder to this computer.")
final class GetCommand implements Callable<Integer> {
  private record Download(
      String path,
      String id,
      String revision,
      String modified,
      boolean isDirectory,
      long size,
      Path target) {
    /** Stores targets relative to {@code root}, whose bytes may have no form as a string. */
    static SpooledList.Codec<Download> createCodec(Path root) {
      return new SpooledList.Codec<>(
          each ->
              List.of(
                  each.path,
                  each.id,
                  each.revision,
                  each.modified,
                  Boolean.toString(each.isDirectory),
                  Long.toString(each.size),
                  root.relativize(each.target).toString()),
          fields ->
              new Download(
                  fields.get(0),
                  fields.get(1),
                  fields.get(2),
                  fields.get(3),
                  Boolean.parseBoolean(fields.get(4)),
                  Long.parseLong(fields.get(5)),
                  root.resolve(fields.get(6))),
          each -> 512 + 6L * each.path.length());
    }

    static Download ofEntry(String path, JsonNode entry, Path target) {
      return new Download(
          path,
          entry.path("id").asText(),
          entry.path("revision").asText(),
          entry.path("modified").asText(),
          Entries.isDirectory(entry),
          entry.path("size").asLong(),
          target);
    }
  }

  @Parameters(index = "0", paramLabel = "PATH", description = "A path in the tree.")
  String path = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "DESTINATION",
      description = "A new name, or an existing directory to copy into (default: the current one).")
  String destination = ".";

  @Option(
      names = {"-f", "--force"},
      description = "Replace existing files.")
  boolean force;

  @Option(names = "--revision", paramLabel = "REVISION", description = "Copy only this revision.")
  @Nullable String revision;

  private final DownloadWindow window = new DownloadWindow();
  private final AtomicInteger unavailableCount = new AtomicInteger();
  private final AtomicInteger refusedCount = new AtomicInteger();
  private final AtomicInteger copiedCount = new AtomicInteger();
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private long totalBytes;
  private boolean isSingleEntry;

  private final CommandContext context;

  GetCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode entry = context.getClient().statEntry(path);
    Path target = context.parseLocalPath(destination);
    if (Files.isDirectory(target)) {
      target =
          Entries.normalizePath(path).equals("/")
              ? target
              : resolveChild(target.toRealPath(), entry);
    } else if (!Entries.isDirectory(entry)
        && (destination.endsWith("/") || destination.endsWith(File.separator))) {
      throw new CommandException(target + " is not a directory: create it first");
    }
    Download root = Download.ofEntry(Entries.normalizePath(path), entry, target);
    try (SpooledList<Download> downloads = new SpooledList<>(Download.createCodec(target))) {
      planDownloads(root, downloads);
      requireDistinctTargets(downloads);
      isSingleEntry = downloads.size() == 1;
      try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
        runDownloads(downloads, progress);
      }
      Stream.concat(
              Stream.of(target.resolveSibling(".")),
              downloads.stream().filter(Download::isDirectory).map(Download::target))
          .filter(Files::isDirectory)
          .forEach(directory -> OutputFile.syncDirectory(directory, context.getTerminal()));
    }

    context.printResult(
        Json.createObject()
            .put("destination", target.toString())
            .put("file_count", copiedCount.get())
            .put("byte_count", copiedBytes.get())
            .put("unavailable_count", unavailableCount.get()),
        "Copied %s (%s) to %s%s"
            .formatted(
                Formats.formatCount(copiedCount.get(), "file"),
                Formats.formatSize(copiedBytes.get()),
                target,
                unavailableCount.get() + refusedCount.get() == 0
                    ? ""
                    : "; could not copy "
                        + Formats.formatCount(
                            unavailableCount.get() + refusedCount.get(), "file")));
    if (refusedCount.get() > 0) {
      return ExitCode.SOFTWARE;
    }
    return unavailableCount.get() == 0 ? 0 : CommandException.EXIT_CONTENT_UNAVAILABLE;
  }

  /**
   * Creates the directories in order, and copies the files concurrently until one fails for good.
   */
  private void runDownloads(List<Download> downloads, ProgressBar progress)
      throws InterruptedException {
    AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    try {
      for (Download download : downloads) {
        if (download.isDirectory() || isSingleEntry) {
          runDownload(download, progress);
          continue;
        }
        long size = download.size();
        window.startDownload(size);
        if (failure.get() != null) {
          window.endDownload(size);
          break;
        }
        SystemTaskRunner.BLOCKING_EXECUTOR.execute(() -> {
          try {
            runDownload(download, progress);
          } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
          } finally {
            window.endDownload(size);
          }
        });
      }
    } finally {
      window.awaitDownloads();
    }
    RuntimeException firstFailure = failure.get();
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  private void runDownload(Download download, ProgressBar progress) {
    try {
      if (download.isDirectory()) {
        OutputFile.createPrivateDirectory(download.target());
      } else {
        copyFile(download, progress);
        copiedCount.incrementAndGet();
      }
    } catch (CommandException e) {
      // A file can be deleted between the listing and its turn.
      boolean isUnavailable =
          e.getExitStatus() == CommandException.EXIT_CONTENT_UNAVAILABLE
              || e.hasCode(ErrorCode.NOT_FOUND);
      if (!isUnavailable || isSingleEntry) {
        throw e;
      }
      // The files of other devices are still worth copying.
      reportUnavailable(e);
    } catch (IOException e) {
      // The destination may refuse only this file, as exFAT refuses a colon and FAT32 4 GiB.
      String message =
          "cannot save %s as %s: %s"
              .formatted(
                  download.path(),
                  download.target(),
                  e instanceof NoSuchFileException
                      ? "its file system refuses that name, or its directory is gone"
                      : Formats.formatIoFailure(e));
      boolean isDiskFull =
          !(e instanceof FileSystemException)
              && download.target().resolveSibling(".").toFile().getUsableSpace() < download.size();
      if (isDiskFull || download.path().equals(Entries.normalizePath(path))) {
        throw new CommandException(message);
      }
      context.getTerminal().printError(message);
      refusedCount.incrementAndGet();
    }
  }

  /** Lists everything first, so that an existing target is refused before anything is written. */
  private void planDownloads(Download download, List<Download> downloads) {
    boolean directory = download.isDirectory();
    if (!(directory && Files.isDirectory(download.target()))
        && !force
        && Files.exists(download.target(), LinkOption.NOFOLLOW_LINKS)) {
      throw new CommandException(
          download.target()
              + " already exists: add --force to replace it, or choose another destination");
    }
    if (!directory) {
      downloads.add(download);
      totalBytes += download.size();
      return;
    }
    if (revision != null) {
      throw CommandException.ofUsage(
          "--revision applies to one file, but " + path + " is a directory");
    }
    try (SpooledList<Download> children =
        new SpooledList<>(Download.createCodec(download.target()))) {
      try {
        context
            .getClient()
            .forEachEntry(
                Entries.createListRequest(download.path()),
                child -> {
                  String childPath = Entries.joinPath(download.path(), child);
                  if (child.path("type").asText().equals("symlink")) {
                    context
                        .getTerminal()
                        .printError("warning: skipped the symbolic link " + childPath);
                  } else {
                    children.add(
                        Download.ofEntry(childPath, child, resolveChild(download.target(), child)));
                  }
                });
      } catch (CommandException e) {
        // A subdirectory can be deleted or moved between its parent's listing and its own.
        if (!e.hasCode(ErrorCode.NOT_FOUND) || downloads.isEmpty()) {
          throw e;
        }
        reportUnavailable(e);
        return;
      }
      downloads.add(download);
      children.forEach(child -> planDownloads(child, downloads));
    }
  }

  private static void requireDistinctTargets(SpooledList<Download> downloads) {
    BitSet duplicates = downloads.findDuplicates(Download::target);
    if (!duplicates.isEmpty()) {
      Download download = downloads.get(duplicates.nextSetBit(0));
      throw new CommandException(
          "two entries would be saved as %s: copy %s alone, with a DESTINATION"
              .formatted(download.target(), download.path()));
    }
  }

  private void reportUnavailable(CommandException failure) {
    context.getTerminal().printError(failure.getMessage());
    unavailableCount.incrementAndGet();
  }

  private void copyFile(Download download, ProgressBar progress) throws IOException {
    if (!Files.isDirectory(download.target().resolveSibling("."))) {
      throw new FileSystemException(
          null, null, download.target().getParent() + " is not a directory: create it first");
    }
    ApiRequest request =
        ApiRequest.get("/v1/content")
            .withParameter("id", download.id())
            .withParameter("revision", revision);
    AtomicLong filePosition = new AtomicLong();
    try (RemoteFile file = openFile(request, download);
        OutputFile output = new OutputFile(download.target(), file.getPermissions())) {
      file.copyTo(
          output.getOutput(),
          position ->
              showProgress(
                  progress,
                  download,
                  receivedBytes.addAndGet(position - filePosition.getAndSet(position))));
      // The listed time may be that of another revision, and the served one is exact to the second.
      Instant listed = Instant.parse(download.modified());
      boolean isListed =
          download.revision().equals(file.getRevision())
              || listed.getEpochSecond() == file.getModified().getEpochSecond();
      output.setModified(isListed ? listed : file.getModified());
      output.publishFile(force);
      copiedBytes.addAndGet(file.getSize());
    }
  }

  private RemoteFile openFile(ApiRequest request, Download download) {
    long startNanos = System.nanoTime();
    RemoteFile file = new RemoteFile(context.getClient(), request, download.path());
    window.recordResponse(System.nanoTime() - startNanos);
    return file;
  }

  private void showProgress(ProgressBar progress, Download download, long byteCount) {
    long bytesPerSecond = byteCount * 1000 / Math.max(1, progress.getElapsedTime().toMillis());
    progress.showProgress(
        byteCount,
        totalBytes,
        Formats.formatSize(byteCount)
            + " of "
            + Formats.formatSize(totalBytes)
            + ", "
            + Formats.formatSize(bytesPerSecond)
            + "/s  "
            + download.path().substring(download.path().lastIndexOf('/') + 1));
  }

  /** Names come from other devices, so one that would leave {@code directory} is refused. */
  private Path resolveChild(Path directory, JsonNode entry) {
    String name = Entries.getName(entry);
    if (name.isEmpty()
        || name.equals(".")
        || name.equals("..")
        || name.contains("/")
        || name.contains("\0")) {
      throw new CommandException(
          "\""
              + name
              + "\" is not a valid local file name: copy that entry alone, with a DESTINATION");
    }
    String localName = context.getPlatform().toLocalName(name);
    if (!localName.equals(name)) {
      context
          .getTerminal()
          .printError(
              "warning: this system forbids the name \"%s\": saving it as \"%s\""
                  .formatted(name, localName));
    }
    return directory.resolve(localName);
  }
}
