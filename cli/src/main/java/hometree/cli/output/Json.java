package hometree.cli.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.runtime.SpooledList;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and writes JSON trees. Reading avoids {@code ObjectMapper}, which is slow to create. */
public final class Json {
  private static final JsonFactory PARSERS = new JsonFactory();
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  public static final SpooledList.Codec<JsonNode> SPOOL_CODEC =
      new SpooledList.Codec<>(
          value -> List.of(formatJson(value)),
          fields -> parseText(fields.getFirst()),
          Json::estimateBytes);

  private static final long BYTES_PER_VALUE = 112;

  /** Reads one value from a parser that is at the value's first token. */
  @FunctionalInterface
  public interface Decoder<T> {
    T decodeValue(JsonParser parser) throws IOException;
  }

  private Json() {}

  public static ObjectNode createObject() {
    return NODES.objectNode();
  }

  public static JsonNode parseJson(InputStream input) throws IOException {
    return decodeJson(input, Json::parseTree);
  }

  public static <T> T decodeJson(InputStream input, Decoder<T> decoder) throws IOException {
    try (JsonParser parser = PARSERS.createParser(input)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "the document is empty");
      }
      return decoder.decodeValue(parser);
    }
  }

  public static JsonNode parseTree(JsonParser parser) throws IOException {
    return parseValue(parser, parser.currentToken());
  }

  /** Returns {@code value} as one line. */
  public static String formatJson(JsonNode value) {
    return value.toString();
  }

  private static JsonNode parseText(String text) {
    try (JsonParser parser = PARSERS.createParser(text)) {
      return parseValue(parser, parser.nextToken());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long estimateBytes(JsonNode value) {
    long byteCount = BYTES_PER_VALUE + (value.isTextual() ? 2L * value.textValue().length() : 0);
    for (JsonNode child : value) {
      byteCount += estimateBytes(child);
    }
    return byteCount;
  }

  private static JsonNode parseValue(JsonParser parser, @Nullable JsonToken token)
      throws IOException {
    // With "case null", linking the switch would generate classes at each start.
    return switch (Objects.requireNonNullElse(token, JsonToken.NOT_AVAILABLE)) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          object.set(name, parseValue(parser, parser.nextToken()));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(parseValue(parser, parser.currentToken()));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT -> NODES.numberNode(parser.getLongValue());
      case VALUE_NUMBER_FLOAT -> NODES.numberNode(parser.getDoubleValue());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      case VALUE_NULL -> NODES.nullNode();
      default -> throw new JsonParseException(parser, "expected a JSON value");
    };
  }
}
