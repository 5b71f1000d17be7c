package hometree.http;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parsed JSON object with validating accessors. A null member counts as absent. Every accessor
 * throws {@link HometreeException} with {@code INVALID_REQUEST} for a member of another type.
 */
public final class JsonObject {
  private final Map<?, ?> members;
  private final String source;

  JsonObject(Map<?, ?> members, String source) {
    this.members = members;
    this.source = source;
  }

  /** Refuses members other than {@code names}, so that a misspelt one is not ignored. */
  public JsonObject restrictTo(String... names) {
    List<String> expected = List.of(names);
    for (Object name : members.keySet()) {
      if (!expected.contains(String.valueOf(name))) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "%s has the unknown member \"%s\"; expected one of %s"
                .formatted(source, name, expected));
      }
    }
    return this;
  }

  /** Returns whether the member is present, even as null. */
  public boolean hasMember(String name) {
    return members.containsKey(name);
  }

  public boolean isString(String name) {
    return members.get(name) instanceof String;
  }

  public @Nullable String findString(String name) {
    return findMember(name, String.class, "a string");
  }

  public String requireString(String name) {
    String value = findString(name);
    if (value == null) {
      throw createTypeError(name, "a string");
    }
    return value;
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    Boolean value = findMember(name, Boolean.class, "true or false");
    return value == null ? defaultValue : value;
  }

  public long requireLong(String name, long minimum, long maximum) {
    Object value = members.get(name);
    if ((value instanceof Integer || value instanceof Long)
        && ((Number) value).longValue() >= minimum
        && ((Number) value).longValue() <= maximum) {
      return ((Number) value).longValue();
    }
    throw createTypeError(name, "an integer from " + minimum + " to " + maximum);
  }

  /** Returns an array of strings; empty if the member is absent. */
  public List<String> getStrings(String name, int maxCount) {
    List<String> strings = new ArrayList<>();
    for (Object item : getItems(name, maxCount)) {
      if (!(item instanceof String string)) {
        throw createTypeError(name, "an array of strings");
      }
      strings.add(string);
    }
    return strings;
  }

  public List<String> requireStrings(String name, int maxCount) {
    if (members.get(name) == null) {
      throw createTypeError(name, "an array of strings");
    }
    return getStrings(name, maxCount);
  }

  public List<JsonObject> requireObjects(String name, int maxCount) {
    if (members.get(name) == null) {
      throw createTypeError(name, "an array of objects");
    }
    List<JsonObject> objects = new ArrayList<>();
    for (Object item : getItems(name, maxCount)) {
      if (!(item instanceof Map<?, ?> object)) {
        throw createTypeError(name, "an array of objects");
      }
      objects.add(new JsonObject(object, name + "[" + objects.size() + "]"));
    }
    return objects;
  }

  /** Returns the scalar members of an object as text, with null as the empty string. */
  public Map<String, String> getScalars(String name) {
    Map<String, String> scalars = new LinkedHashMap<>();
    Map<?, ?> object = findMember(name, Map.class, "an object");
    if (object != null) {
      for (Map.Entry<?, ?> member : object.entrySet()) {
        Object value = member.getValue();
        if (value instanceof Map || value instanceof List) {
          throw createTypeError(name + "." + member.getKey(), "a string, number, boolean or null");
        }
        scalars.put(String.valueOf(member.getKey()), value == null ? "" : value.toString());
      }
    }
    return scalars;
  }

  private List<?> getItems(String name, int maxCount) {
    List<?> items = findMember(name, List.class, "an array");
    if (items != null && items.size() > maxCount) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "\"%s\" has %d items; send at most %d in one request"
              .formatted(name, items.size(), maxCount));
    }
    return items == null ? List.of() : items;
  }

  private <T> @Nullable T findMember(String name, Class<T> type, String expected) {
    Object value = members.get(name);
    if (value != null && !type.isInstance(value)) {
      throw createTypeError(name, expected);
    }
    return type.cast(value);
  }

  private HometreeException createTypeError(String name, String expected) {
    return new HometreeException(
        ErrorCode.INVALID_REQUEST, "\"%s\" in %s must be %s".formatted(name, source, expected));
  }
}
