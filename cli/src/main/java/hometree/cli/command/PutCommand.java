package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.client.FileUpload;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.ProgressBar;
import hometree.model.ErrorCode;
import hometree.replica.Futures;
import hometree.runtime.SpooledList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "put",
    description = "Upload files and directories into a managed volume. It never replaces a file.")
final class PutCommand implements Callable<Integer> {
  private static final int FILES_PER_OFFER = 500;

  /** The host commits the files that arrive together with one set of fsyncs. */
  private static final int PARALLEL_REQUESTS = 16;

  @Parameters(
      arity = "2..*",
      paramLabel = "PATH",
      description =
          "Local files and directories, then the directory in the tree, which is created.")
  List<String> paths = new ArrayList<>();

  private final CommandContext context;
  private final SpooledList<JsonNode> results = new SpooledList<>(Json.SPOOL_CODEC);
  private String directory = "";
  private volatile @Nullable CommandException fatalFailure;

  // Guarded by this, as are results.
  private long totalBytes;
  private long completedBytes;
  private long sentBytes;
  private int createdCount;
  private int unchangedCount;
  private int failedCount;

  PutCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws IOException {
    directory = Entries.normalizePath(paths.getLast());
    try (results;
        LocalSources sources = new LocalSources(context)) {
      for (String path : paths.subList(0, paths.size() - 1)) {
        sources.addPath(context.parseLocalPath(path));
      }
      return uploadSources(sources);
    }
  }

  private int uploadSources(LocalSources sources) {
    List<FileUpload> files = sources.getFiles();
    totalBytes = files.stream().mapToLong(FileUpload::getSize).sum();
    failedCount = sources.getFailedCount();
    try (ProgressBar progress = new ProgressBar(context.getTerminal());
        ExecutorService workers = Executors.newFixedThreadPool(PARALLEL_REQUESTS)) {
      ApiClient client = context.getClient();
      createDirectory(client, directory);
      List<CompletableFuture<Void>> previous = List.of();
      for (int start = 0; start < files.size() && fatalFailure == null; start += FILES_PER_OFFER) {
        List<FileUpload> batch =
            List.copyOf(files.subList(start, Math.min(files.size(), start + FILES_PER_OFFER)));
        List<CompletableFuture<Void>> current = startUploads(client, batch, workers, progress);
        previous.forEach(Futures::awaitResult);
        previous = current;
      }
      previous.forEach(Futures::awaitResult);
      sources.getEmptyDirectories().stream()
          .map(name ->
              startTask(name, () -> createDirectory(client, directory + "/" + name), workers))
          .gather(Gatherers.windowFixed(FILES_PER_OFFER))
          .forEach(tasks -> tasks.forEach(Futures::awaitResult));
    }
    printSummary();
    CommandException failure = fatalFailure;
    if (failure != null) {
      throw failure;
    }
    return failedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Offers {@code files}, and starts sending those that the host lacks. */
  private List<CompletableFuture<Void>> startUploads(
      ApiClient client, List<FileUpload> files, ExecutorService workers, ProgressBar progress) {
    ObjectNode offer = Json.createObject();
    offer.putArray("files").addAll(files.stream().map(FileUpload::describeFile).toList());
    JsonNode answers;
    try {
      answers =
          client
              .sendRequest(
                  ApiRequest.post("/v1/uploads/offers")
                      .withParameter("directory", directory)
                      .withBody(offer)
                      .withReadTimeout(Duration.ZERO))
              .path("files");
    } catch (CommandException e) {
      fatalFailure = e;
      return List.of();
    }
    List<CompletableFuture<Void>> uploads = new ArrayList<>();
    List<FileUpload> unhashed = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      FileUpload file = files.get(index);
      JsonNode answer = answers.path(index);
      switch (answer.path("status").asText()) {
        case "digest_needed" -> unhashed.add(file);
        case "incomplete" ->
            uploads.add(
                startTask(
                    file.getFile(),
                    () ->
                        addResult(
                            file,
                            file.sendFile(
                                client,
                                directory,
                                answer.path("offset").asLong(),
                                count -> addProgress(progress, count, file))),
                    workers));
        default -> {
          addProgress(progress, file.getSize(), file);
          addResult(file, answer);
        }
      }
    }
    unhashed.stream()
        .map(file -> startTask(file.getFile(), file::computeDigest, workers))
        .toList()
        .forEach(Futures::awaitResult);
    unhashed.removeIf(file -> !file.describeFile().hasNonNull("sha256"));
    if (!unhashed.isEmpty()) {
      uploads.addAll(startUploads(client, unhashed, workers, progress));
    }
    return uploads;
  }

  /** A failure that concerns only {@code subject} is reported, and the other files continue. */
  private CompletableFuture<Void> startTask(
      Object subject, Runnable task, ExecutorService workers) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            if (fatalFailure == null) {
              task.run();
            }
          } catch (UncheckedIOException e) {
            addFailure(subject, Formats.formatIoFailure(Objects.requireNonNull(e.getCause())));
          } catch (CommandException e) {
            if (Stream.of(
                    ErrorCode.INVALID_PATH,
                    ErrorCode.NOT_A_DIRECTORY,
                    ErrorCode.ALREADY_EXISTS,
                    ErrorCode.DIGEST_MISMATCH,
                    ErrorCode.EDIT_CONFLICT)
                .anyMatch(e::hasCode)) {
              addFailure(subject, e.getMessage());
            } else {
              fatalFailure = e;
            }
          }
        },
        workers);
  }

  private static void createDirectory(ApiClient client, String path) {
    client.sendRequest(ApiRequest.post("/v1/uploads/directories").withParameter("path", path));
  }

  private synchronized void addProgress(ProgressBar progress, long byteCount, FileUpload file) {
    completedBytes += byteCount;
    progress.showProgress(completedBytes, totalBytes, file.getName());
  }

  private synchronized void addResult(FileUpload file, JsonNode result) {
    if (context.isJson()) {
      results.add(((ObjectNode) result).put("source", file.getFile().toString()));
    }
    sentBytes += file.getSentBytes();
    String path = result.path("path").asText();
    if (result.path("status").asText().equals("created")) {
      createdCount++;
      if (!context.isJson() && !path.endsWith(file.getName().replaceFirst(".*/", ""))) {
        context
            .getTerminal()
            .printNotice(
                "%s is stored as %s, because another file has its name."
                    .formatted(file.getFile(), path));
      }
    } else {
      unchangedCount++;
    }
  }

  private synchronized void addFailure(Object subject, String reason) {
    failedCount++;
    context.getTerminal().printError("cannot upload " + subject + ": " + reason);
  }

  private synchronized void printSummary() {

    ObjectNode summary =
        Json.createObject()
            .put("created_count", createdCount)
            .put("unchanged_count", unchangedCount)
            .put("failed_count", failedCount)
            .put("sent_bytes", sentBytes);
    String text =
        "Added %s to %s, and sent %s.%s"
            .formatted(
                Formats.formatCount(createdCount, "file"),
                directory,
                Formats.formatSize(sentBytes),
                unchangedCount == 0
                    ? ""
                    : " Already there: " + Formats.formatCount(unchangedCount, "file") + ".");
    context.printResult(summary, "files", results, () -> context.getTerminal().printLine(text));
  }
}
