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
import java.security.DigestOutputStream;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Writes the files of {@code backup restore}. It replaces nothing: a file that is already there is
 * skipped, and one whose name has other content gets a number.
 */
final class BackupRestore {
  private static final int THREAD_COUNT = 8;

  private final CommandContext context;
  private final Path outputDirectory;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();
  private final ObjectNode result = Json.createObject();
  private final SpooledList<JsonNode> lackingFiles = new SpooledList<>(Json.SPOOL_CODEC);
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
        restorePage(page, threads);
        page.path("warnings").forEach(warning -> warnings.add(warning.asText()));
        entryCount += page.path("entries").size();
        progress.showProgress(0, 0, Formats.formatCount(fileCount.get(), "file") + " restored");
        cursor = page.path("next_cursor").textValue();
      } while (cursor != null);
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

  private void restorePage(JsonNode page, Executor threads) throws IOException {
    if (!page.path("entries").isEmpty()) {
      OutputFile.createPrivateDirectory(outputDirectory);
    }
    Set<Path> directories = ConcurrentHashMap.newKeySet();
    // Namesakes take their numbers one after another.
    Collection<List<JsonNode>> namesakes =
        page.path("entries")
            .valueStream()
            .collect(Collectors.groupingBy(entry -> Names.foldText(entry.path("path").asText())))
            .values();
    String volume = page.path("volume").asText();
    namesakes.stream()
        .map(entries ->
            CompletableFuture.runAsync(
                () -> entries.forEach(entry -> restoreEntry(volume, entry, directories)), threads))
        .toList()
        .forEach(CompletableFuture::join);
    directories.forEach(directory -> OutputFile.syncDirectory(directory, context.getTerminal()));
  }

  private void restoreEntry(String volume, JsonNode entry, Set<Path> changedDirectories) {
    String path = entry.path("path").asText();
    RestoredFile.State state =
        RestoredFile.State.valueOf(entry.path("state").asText().toUpperCase(Locale.ROOT));
    String problem = state.describeProblem();
    try {
      Path target = resolveTarget(path);
      if (state != RestoredFile.State.MISSING) {
        Path directory =
            state == RestoredFile.State.EMPTY_DIRECTORY
                ? target
                : target.resolveSibling(".").normalize();
        Files.createDirectories(directory);
        for (Path each = directory;
            each != null && each.startsWith(outputDirectory);
            each = each.getParent()) {
          changedDirectories.add(each);
        }
      }
      if (entry.has("version")) {
        writeFile(volume, entry, path);
        fileCount.incrementAndGet();
        byteCount.addAndGet(entry.path("size").asLong());
      }
    } catch (CommandException e) {
      problem = e.getMessage();
    } catch (IOException e) {
      problem = Formats.formatIoFailure(e);
    }
    if (problem != null) {
      synchronized (lackingFiles) {
        lackingCount++;
        if (context.isJson()) {
          lackingFiles.add(Json.createObject().put("path", path).put("problem", problem));
        }
        context.getTerminal().printError(path + ": " + problem);
      }
    }
  }

  private void writeFile(String volume, JsonNode entry, String path) throws IOException {
    Path target = resolveTarget(path);
    for (int number = 2; Files.exists(target, LinkOption.NOFOLLOW_LINKS); number++) {
      if (hasContent(target, entry)) {
        return;
      }
      target = resolveTarget(RestoredFile.addNumber(path, number));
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
        Integer.parseInt(response.getHeaderField(ContentSender.PERMISSIONS_HEADER), 8);
    try (InputStream input = response.getInputStream();
        OutputFile output = new OutputFile(target, permissions | 0400)) {
      if (!copyAndVerify(input, output.getOutput(), entry)) {
        throw new CommandException(
            "its copy is damaged or was cut off, and does not have its SHA-256");
      }
      output.setModified(Instant.parse(entry.path("modified").asText()));
      output.publishFile(false);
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

  private static boolean copyAndVerify(InputStream input, OutputStream output, JsonNode entry)
      throws IOException {
    MessageDigest digest = Sha256.createDigest();
    input.transferTo(new DigestOutputStream(output, digest));
    return HexFormat.of().formatHex(digest.digest()).equals(entry.path("sha256").asText());
  }

  /** Paths come from another device, so one that would leave the directory is refused. */
  private Path resolveTarget(String path) {
    Path target = outputDirectory;
    for (String name : path.split("/", -1)) {
      if (name.equals(".") || name.equals("..") || name.contains("\0")) {
        throw new CommandException("it is not a valid local path");
      }
      target = target.resolve(context.getPlatform().toLocalName(name));
    }
    return target;
  }
}
