package hometree.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Json;
import hometree.model.ErrorCode;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates and confirms the key that expels a stolen device. */
@Command(name = "recovery-key", description = "Manage the key that expels a stolen device.")
final class RecoveryKeyCommand {
  private static final String ENDPOINT = "/v1/recovery-key";
  private static final int MAX_KEY_BYTES = 8192;
  private static final String REPLACE_DESCRIPTION = "The file of the key that is trusted so far.";

  private final CommandContext context;

  RecoveryKeyCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "create", description = "Write a new key to a file, to keep off your devices.")
  void createKey(
      @Parameters(paramLabel = "FILE", description = "A new file, such as on a USB stick.")
          String file,
      @Option(names = "--replace", paramLabel = "OLD_FILE", description = REPLACE_DESCRIPTION)
          @Nullable String oldFile)
      throws IOException {
    Path path = context.parseLocalPath(file).toAbsolutePath();
    requireUnshared(path);
    String key =
        context
            .getClient()
            .sendRequest(ApiRequest.post(ENDPOINT + "/generate"))
            .path("key")
            .asText();
    ObjectNode body = createBody(oldFile).put("key", key);
    // A key that is trusted but not saved could never be replaced.
    writeKey(path, key);
    JsonNode state;
    try {
      state = context.getClient().sendRequest(new ApiRequest("PUT", ENDPOINT).withBody(body));
    } catch (CommandException e) {
      if (Stream.of(
              ErrorCode.ALREADY_EXISTS,
              ErrorCode.FORBIDDEN,
              ErrorCode.INVALID_REQUEST,
              ErrorCode.DEVICE_RETIRED)
          .anyMatch(e::hasCode)) {
        Files.delete(path);
      }
      throw e;
    }
    context.printResult(
        state,
        "Wrote the recovery key %s to %s. Keep that file off your devices. %s"
            .formatted(
                state.path("fingerprint").asText(),
                path,
                oldFile == null
                    ? "Run \"hometree recovery-key confirm\" once on each other device."
                    : "The other devices adopt it when they sync."));
  }

  @Command(name = "confirm", description = "Trust a key that was created on another device.")
  void confirmKey(
      @Parameters(
              paramLabel = "FINGERPRINT",
              arity = "0..1",
              description = "From the first line of its file. By default the announced key.")
          @Nullable String fingerprint,
      @Option(names = "--replace", paramLabel = "OLD_FILE", description = REPLACE_DESCRIPTION)
          @Nullable String oldFile) {
    ObjectNode body = createBody(oldFile);
    JsonNode announced =
        context.getClient().sendRequest(ApiRequest.get(ENDPOINT)).path("announced");
    if (fingerprint != null) {
      body.put("fingerprint", fingerprint);
    } else if (announced.size() == 1) {
      JsonNode key = announced.get(0);
      context
          .getTerminal()
          .requireConfirmation(
              "Did you create the recovery key %s on the %sdevice \"%s\"?"
                  .formatted(
                      key.path("fingerprint").asText(),
                      key.path("device_retired").asBoolean() ? "retired " : "",
                      key.path("device").asText()));
      body.set("fingerprint", key.path("fingerprint"));
    }
    JsonNode state =
        context.getClient().sendRequest(ApiRequest.post(ENDPOINT + "/confirm").withBody(body));
    context.printResult(
        state, "This device trusts the recovery key " + state.path("fingerprint").asText() + ".");
  }

  static String readKey(CommandContext context, String file) {
    try (InputStream input = Files.newInputStream(context.parseLocalPath(file))) {
      return new String(input.readNBytes(MAX_KEY_BYTES), UTF_8);
    } catch (IOException e) {
      throw new CommandException(
          "cannot read the recovery key %s (%s): give the path of its file"
              .formatted(file, e.getClass().getSimpleName()),
          e);
    }
  }

  private ObjectNode createBody(@Nullable String oldFile) {
    ObjectNode body = Json.createObject();
    return oldFile == null ? body : body.put("old_key", readKey(context, oldFile));
  }

  /** A thief could read a key in a volume from the stolen device. */
  private void requireUnshared(Path file) throws IOException {
    Path parent = file.getParent();
    if (parent == null || !Files.isDirectory(parent)) {
      throw new CommandException("cannot write %s: its directory does not exist".formatted(file));
    }
    Path directory = parent.toRealPath();
    for (JsonNode volume :
        context.getClient().sendRequest(ApiRequest.get("/v1/volumes")).path("volumes")) {
      if (volume.hasNonNull("path") && directory.startsWith(volume.path("path").asText())) {
        throw new CommandException(
            "%s is in the volume \"%s\", which every device can read: choose another directory"
                .formatted(file, volume.path("name").asText()));
      }
    }
    for (Path root = directory; root != null; root = root.getParent()) {
      if (Files.exists(root.resolve(VolumeRegistrar.MARKER_FILE))) {
        throw new CommandException(
            "%s is on %s, which has been added as a volume: choose another directory"
                .formatted(file, root));
      }
    }
  }

  private void writeKey(Path file, String key) throws IOException {
    try {
      Files.createFile(file);
    } catch (FileAlreadyExistsException e) {
      throw new CommandException("%s exists: choose a new file".formatted(file), e);
    }
    try {
      context.getPlatform().restrictToOwner(file);
    } catch (IOException e) {
      // FAT, the usual file system of a USB stick, has no permissions.
      context.getTerminal().printNotice("cannot restrict the permissions of " + file);
    }
    Files.writeString(file, key, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
