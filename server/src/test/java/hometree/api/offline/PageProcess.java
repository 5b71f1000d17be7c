package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The page's code for the stored tree, in a Node.js process. */
public final class PageProcess implements AutoCloseable {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private final Process process;

  public PageProcess() throws IOException {
    URL driver = Objects.requireNonNull(getClass().getResource("stored-tree-driver.mjs"));
    URL module =
        Objects.requireNonNull(getClass().getResource("/hometree/web/offline/tree-view.js"));
    process =
        new ProcessBuilder(
                "node",
                "--no-warnings",
                Path.of(URI.create(driver.toString())).toString(),
                module.toString())
            .start();
  }

  /**
   * Returns false if a response was truncated.
   *
   * @param sendRequest maps the body of a request to the uncompressed response
   */
  public boolean syncTree(Function<String, byte[]> sendRequest) throws IOException {
    JsonNode message = sendLine(formatCommand("sync", Map.of()));
    while (message.has("request")) {
      byte[] response = sendRequest.apply(message.path("request").asText());
      message = sendLine(Base64.getEncoder().encodeToString(response));
    }
    return message.path("result").asBoolean();
  }

  /** See {@code stored-tree-driver.mjs}. */
  public JsonNode runCommand(String command, Map<String, ?> parameters) throws IOException {
    return sendLine(formatCommand(command, parameters)).path("result");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private static String formatCommand(String command, Map<String, ?> parameters)
      throws IOException {
    return MAPPER.writeValueAsString(Map.of("command", command, "parameters", parameters));
  }

  private JsonNode sendLine(String line) throws IOException {
    BufferedWriter input = process.outputWriter(UTF_8);
    input.write(line + "\n");
    input.flush();
    String reply = process.inputReader(UTF_8).readLine();
    if (reply == null) {
      throw new AssertionError(new String(process.getErrorStream().readAllBytes(), UTF_8));
    }
    return MAPPER.readTree(reply);
  }
}
