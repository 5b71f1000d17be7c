package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.OutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bundle", description = "Carry changes between devices in a file, with no network.")
final class BundleCommand {
  private final CommandContext context;

  BundleCommand(CommandContext context) {
    this.context = context;
  }

  @Command(
      name = "export",
      description = "Write the changes that other devices lack, encrypted for the household.")
  void exportBundle(
      @Parameters(paramLabel = "FILE", description = "The file to create.") String path,
      @Option(names = "--all", description = "Include every record.") boolean includesAll,
      @Option(names = "--force", description = "Replace FILE if it exists.") boolean overwrites)
      throws IOException {
    Path file = context.parseLocalPath(path);
    requireWritableTarget(file, overwrites);
    ApiRequest request =
        ApiRequest.get("/v1/bundle")
            .withParameter("all", includesAll)
            .withReadTimeout(Duration.ZERO);
    long byteCount = downloadFile(request, file);
    context.printResult(
        Json.createObject().put("file", file.toString()).put("size", byteCount),
        "Wrote %s (%s). On another device, run \"hometree bundle import FILE\"."
            .formatted(file, Formats.formatSize(byteCount)));
  }

  @Command(name = "import", description = "Apply a bundle that another device has exported.")
  void importBundle(
      @Parameters(paramLabel = "FILE", description = "The bundle.") String path,
      @Option(
              names = "--from-retired",
              description = "Accept the unsynced edits of a retired device.")
          boolean acceptsRetired)
      throws IOException {
    Path file = context.parseLocalPath(path);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new CommandException(file + " is not a readable file: check the path");
    }
    JsonNode result =
        context
            .getClient()
            .sendRequest(
                ApiRequest.post(acceptsRetired ? "/v1/bundle/from-retired" : "/v1/bundle")
                    .withUpload(file)
                    .withReadTimeout(Duration.ZERO));
    long newChangeCount = result.path("new_changes").asLong();
    String exporter = result.path("exporter_name").asText();
    context.printResult(
        result,
        newChangeCount == 0
            ? "This device already has every change in the bundle from \"%s\".".formatted(exporter)
            : "Imported %s from \"%s\"."
                .formatted(Formats.formatCount(newChangeCount, "change"), exporter));
  }

  private static void requireWritableTarget(Path file, boolean overwrites) {
    if (Files.isDirectory(file)) {
      throw new CommandException(file + " is a directory: name a file in it");
    }
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new CommandException(file.getParent() + " is not a directory: create it first");
    }
    if (Files.exists(file) && !(overwrites && Files.isRegularFile(file))) {
      throw new CommandException(
          file + " already exists: choose another name, or replace a regular file with --force");
    }
  }

  /** The file appears complete and durable or not at all, because its drive leaves next. */
  private long downloadFile(ApiRequest request, Path file) throws IOException {
    try (InputStream input = context.getClient().openResponse(request).getInputStream();
        OutputFile output = new OutputFile(file, 0666)) {
      long byteCount = input.transferTo(output.getOutput());
      output.publishFile(true);
      OutputFile.syncDirectory(file.resolveSibling("."), context.getTerminal());
      return byteCount;
    }
  }
}
