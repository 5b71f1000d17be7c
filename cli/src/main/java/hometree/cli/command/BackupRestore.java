package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.backup.RestoredFile;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.OutputFile;
import hometree.cli.output.ProgressBar;
import hometree.http.ContentSender;
import hometree.model.Sha256;
import hometree.runtime.SpooledList;
import hometree.tree.column.Names;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the files of {@code backup restore}. It replaces nothing: a file that is already there is
 * skipped, and one whose name has other content gets a number.
 */
final class BackupRestore {
  private record FileKey(String id, String path) {
    static FileKey of(JsonNode entry) {
      return new FileKey(entry.path("id").asText(), entry.path("path").asText());
    }
  }

  private static final int THREAD_COUNT = 8;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_RETRIED_FILES = 10_000;

  private final CommandContext context;
  private final Path outputDirectory;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();
  private final ObjectNode result = Json.createObject();
  private final SpooledList<JsonNode> lackingFiles = new SpooledList<>(Json.SPOOL_CODEC);

  /** Why the latest listed copy of a file could not be read. */
  private final Map<FileKey, String> readFailures = new ConcurrentHashMap<>();

  private long lackingCount;

  BackupRestore(CommandContext context, Path outputDirectory) {
    this.context = context;
    this.outputDirectory = outputDirectory;
  }

  /** Gives a date, or a date and time, the offset of this computer. Other text is unchanged. */
  static String addLocalOffset(String time) {
    String text = time.strip().replaceFirst("(?<=^.{10}) ", "T");
    try {
      return LocalDateTime.parse(text.contains("T") ? text : text + "T00:00")
          .atZone(ZoneId.systemDefault())
          .toInstant()
          .toString();
    } catch (DateTimeParseException e) {
      return time;
    }
  }

  /** Restores the entries that {@code request} lists, and returns the exit status. */
  int restoreFiles(ApiRequest request) throws IOException {
    long entryCount = 0;
    Set<String> warnings = new LinkedHashSet<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
        ProgressBar progress = new ProgressBar(context.getTerminal())) {
      String cursor = null;
      do {
        JsonNode page = context.getClient().sendRequest(request.withParameter("cursor", cursor));
        restoreEntries(
            page.path("volume").asText(), page.path("entries").valueStream().toList(), threads);
        page.path("warnings").forEach(warning -> warnings.add(warning.asText()));
        entryCount += page.path("entries").size();
        progress.showProgress(0, 0, Formats.formatCount(fileCount.get(), "file") + " restored");
        cursor = page.path("next_cursor").textValue();
      } while (cursor != null);
      for (int count = 1;
          count < RestoredFile.MAX_ATTEMPT_COUNT && !readFailures.isEmpty();
          count++) {
        retryFailures(request, threads);
      }
    } finally {
      readFailures.forEach((key, problem) -> reportProblem(key.path(), problem));
    }
    warnings.forEach(context.getTerminal()::printError);
    boolean isIncomplete = !warnings.isEmpty();
    if (!isIncomplete && entryCount == 0) {
      throw new CommandException(
          "the backup has nothing at that path and time: check the path, and if it was deleted, give an earlier time with --before");
    }
    warnings.forEach(result.putArray("warnings")::add);
    result
        .put("destination", outputDirectory.toString())
        .put("incomplete", isIncomplete)
        .put("file_count", fileCount.get())
        .put("byte_count", byteCount.get());
    String summary =
        "Restored %s (%s) to %s%s"
            .formatted(
                Formats.formatCount(fileCount.get(), "file"),
                Formats.formatSize(byteCount.get()),
                outputDirectory,
                lackingCount == 0
                    ? ""
                    : "; not as they were: " + Formats.formatCount(lackingCount, "file"));
    context.printResult(
        result, "lacking", lackingFiles, () -> context.getTerminal().printLine(summary));
    lackingFiles.close();
    return lackingCount == 0 && !isIncomplete ? 0 : CommandException.EXIT_CONTENT_UNAVAILABLE;
  }

  /** Lists the restore again, and writes the files of {@link #readFailures}. */
  private void retryFailures(ApiRequest request, Executor threads) throws IOException {
    String cursor = null;
    do {
      JsonNode page;
      try {
        page = context.getClient().sendRequest(request.withParameter("cursor", cursor));
      } catch (CommandException e) {
        return; // The files are named with their own failures.
      }
      restoreEntries(
          page.path("volume").asText(),
          page.path("entries")
              .valueStream()
              .filter(entry -> readFailures.remove(FileKey.of(entry)) != null)
              .toList(),
          threads);
      cursor = page.path("next_cursor").textValue();
    } while (cursor != null && !readFailures.isEmpty());
  }

  private void restoreEntries(String volume, List<JsonNode> entries, Executor threads)
      throws IOException {
    if (!entries.isEmpty()) {
      OutputFile.createPrivateDirectory(outputDirectory);
    }
    Set<Path> directories = ConcurrentHashMap.newKeySet();
    Collection<List<JsonNode>> namesakes =
        entries.stream()
            .collect(Collectors.groupingBy(entry -> Names.foldText(entry.path("path").asText())))
            .values();
    // Files take their own names first, and then their namesakes take numbers one after another.
    for (Stream<List<JsonNode>> batches :
        List.of(
            namesakes.stream().map(group -> group.subList(0, 1)),
            namesakes.stream()
                .filter(group -> group.size() > 1)
                .map(group -> group.subList(1, group.size())))) {
      batches
          .map(batch ->
              CompletableFuture.runAsync(
                  () -> batch.forEach(entry -> restoreEntry(volume, entry, directories)), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    directories.forEach(directory -> OutputFile.syncDirectory(directory, context.getTerminal()));
  }

  private void restoreEntry(String volume, JsonNode entry, Set<Path> changedDirectories) {
    RestoredFile.State state =
        RestoredFile.State.valueOf(entry.path("state").asText().toUpperCase(Locale.ROOT));
    String problem = state.describeProblem();
    try {
      if (state != RestoredFile.State.MISSING) {
        RestoreTarget target = RestoreTarget.resolve(context.getPlatform(), outputDirectory, entry);
        Path directory =
            state == RestoredFile.State.EMPTY_DIRECTORY ? target.getPath(1) : target.directory();
        Files.createDirectories(directory);
        for (Path each = directory;
            each != null && each.startsWith(outputDirectory);
            each = each.getParent()) {
          changedDirectories.add(each);
        }
        if (entry.has("version")) {
          writeFile(volume, entry, target);
          fileCount.incrementAndGet();
          byteCount.addAndGet(entry.path("size").asLong());
        }
        if (target.isSubstitute()) {
          problem =
              (problem == null ? "" : problem + "; ")
                  + "the output directory's file system forbids its name, so it is "
                  + outputDirectory.relativize(target.getPath(1));
        }
      }
    } catch (CommandException e) {
      problem = String.valueOf(e.getMessage());
      if (readFailures.size() < MAX_RETRIED_FILES) {
        readFailures.put(FileKey.of(entry), problem);
        return;
      }
    } catch (IOException e) {
      problem = Formats.formatIoFailure(e);
    }
    if (problem != null) {
      reportProblem(entry.path("path").asText(), problem);
    }
  }

  private synchronized void reportProblem(String path, String problem) {
    lackingCount++;
    if (context.isJson()) {
      lackingFiles.add(Json.createObject().put("path", path).put("problem", problem));
    }
    context.getTerminal().printError(path + ": " + problem);
  }

  private void writeFile(String volume, JsonNode entry, RestoreTarget target) throws IOException {
    int number = 1;
    for (; Files.exists(target.getPath(number), LinkOption.NOFOLLOW_LINKS); number++) {
      if (hasContent(target.getPath(number), entry)) {
        return;
      }
    }
    HttpURLConnection response =
        context
            .getClient()
            .openResponse(
                ApiRequest.get("/v1/backups/content")
                    .withParameter("volume", volume)
                    .withParameter("id", entry.path("id").asText())
                    .withParameter("version", entry.path("version").asText())
                    .withParameter("size", entry.path("size").asText()));
    int permissions =
        Integer.parseInt(response.getHeaderField(ContentSender.PERMISSIONS_HEADER), 8) | 0400;
    try (InputStream input = response.getInputStream();
        OutputFile output = new OutputFile(target.getPath(number), permissions)) {
      if (!copyAndVerify(input, output.getOutput(), entry)) {
        throw new CommandException(
            "its copy is damaged or was cut off, and does not have its SHA-256");
      }
      output.setModified(Instant.parse(entry.path("modified").asText()));
      output.setPermissions(permissions);
      while (!output.tryPublishAs(target.getPath(number))) {
        number++; // Another thread has taken the name.
      }
    }
  }

  private static boolean hasContent(Path file, JsonNode entry) throws IOException {
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
        || Files.size(file) != entry.path("size").asLong()) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return copyAndVerify(input, OutputStream.nullOutputStream(), entry);
    }
  }

  /** Throws only the failures of {@code output}. */
  private static boolean copyAndVerify(InputStream input, OutputStream output, JsonNode entry)
      throws IOException {
    MessageDigest digest = Sha256.createDigest();
    byte[] buffer = new byte[BUFFER_BYTES];
    while (true) {
      int count;
      try {
        count = input.read(buffer);
      } catch (IOException e) {
        return false;
      }
      if (count < 0) {
        return HexFormat.of().formatHex(digest.digest()).equals(entry.path("sha256").asText());
      }
      digest.update(buffer, 0, count);
      output.write(buffer, 0, count);
    }
  }
}
