package hometree.http;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/**
 * The query parameters of a request. An empty value counts as absent. Every method throws {@link
 * HometreeException} with {@code INVALID_REQUEST} for a value that it cannot accept.
 */
public final class Query {
  /** Accepted by every route: waives the session check. */
  public static final String ALLOW_STALE = "allow_stale";

  private final Map<String, String> values = new HashMap<>();

  /** Decodes {@code encoded} and refuses parameters that are repeated or not in {@code names}. */
  public Query(@Nullable String encoded, List<String> names) {
    if (encoded == null) {
      return;
    }
    try {
      UrlEncoded.decodeTo(
          encoded, (name, value) -> addParameter(name, value, names), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw createError("the query is not percent-encoded UTF-8; write a literal % as %25");
    }
  }

  public @Nullable String findString(String name) {
    String value = values.get(name);
    return value == null || value.isEmpty() ? null : value;
  }

  public String getString(String name, String defaultValue) {
    String value = findString(name);
    return value == null ? defaultValue : value;
  }

  public String requireString(String name) {
    String value = findString(name);
    if (value == null) {
      throw createError("query parameter \"" + name + "\" is required");
    }
    return value;
  }

  /** Returns the value, which defaults to false. */
  public boolean getBoolean(String name) {
    return getChoice(name, "false", "true").equals("true");
  }

  public int getInt(String name, int minimum, int maximum, int defaultValue) {
    return (int) getLong(name, minimum, maximum, defaultValue);
  }

  public long getLong(String name, long minimum, long maximum, long defaultValue) {
    String text = findString(name);
    if (text == null) {
      return defaultValue;
    }
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      value = Long.MIN_VALUE;
    }
    if (value < minimum || value > maximum) {
      throw createValueError(name, "an integer from " + minimum + " to " + maximum);
    }
    return value;
  }

  /** Returns one of {@code choices}, given in any letter case; the first is the default. */
  public String getChoice(String name, String... choices) {
    String text = getString(name, choices[0]);
    for (String choice : choices) {
      if (choice.equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw createValueError(name, String.join(" or ", choices));
  }

  private void addParameter(String name, String value, List<String> names) {
    if (!names.contains(name) && !name.equals(ALLOW_STALE)) {
      throw createError("unknown query parameter \"" + name + "\"; expected one of " + names);
    }
    if (values.put(name, value) != null) {
      throw createError("query parameter \"" + name + "\" is repeated; give it once");
    }
  }

  private HometreeException createValueError(String name, String expected) {
    return createError(
        "query parameter \"%s\" is \"%s\"; expected %s"
            .formatted(name, values.get(name), expected));
  }

  private static HometreeException createError(String message) {
    return new HometreeException(ErrorCode.INVALID_REQUEST, message);
  }
}
