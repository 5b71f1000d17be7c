package hometree.api.offline;

import hometree.http.JsonObject;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a phone has stored.
 *
 * @param digestsByKey the digest of each part
 * @param vectorsByKey for a block, the version vector up to which the phone has its rows
 */
record DeltaRequest(Map<String, String> digestsByKey, Map<String, VersionVector> vectorsByKey) {
  private static final int MAX_PARTS = 500_000;

  /** The phone names this as a part, because a member of release 0.4.0 refuses unknown members. */
  private static final String PATCHES_KEY = "accepts-patches";

  private static final Pattern PART = Pattern.compile("(\\S+) (\\S+)(?: ([0-9]{1,6}))?");

  /**
   * Parses {@code vectors}, each of which has IDs that are separated by commas, and {@code parts},
   * each of which is a key, a digest and optionally an index into {@code vectors}.
   */
  static DeltaRequest parseJson(JsonObject body) {
    List<VersionVector> vectors =
        body.getStrings("vectors", MAX_PARTS).stream()
            .map(text -> VersionVector.of(Stream.of(text.split(",", -1)).map(Id::parse).toList()))
            .toList();
    DeltaRequest request = new DeltaRequest(new HashMap<>(), new HashMap<>());
    for (String part : body.getStrings("parts", MAX_PARTS)) {
      Matcher matcher = PART.matcher(part);
      if (!matcher.matches()
          || (matcher.group(3) != null && Integer.parseInt(matcher.group(3)) >= vectors.size())) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "\"parts\" has \"%.100s\": expected a key, a digest and optionally an index into \"vectors\""
                .formatted(part));
      }
      request.digestsByKey.put(matcher.group(1), matcher.group(2));
      if (matcher.group(3) != null) {
        request.vectorsByKey.put(matcher.group(1), vectors.get(Integer.parseInt(matcher.group(3))));
      }
    }
    return request;
  }

  /** Returns the digest of what the phone holds as {@code key}, if it accepts a patch of that. */
  @Nullable String findPatchableDigest(String key) {
    return digestsByKey.containsKey(PATCHES_KEY) && vectorsByKey.containsKey(key)
        ? digestsByKey.get(key)
        : null;
  }

  boolean lacksPart(String key, Part part) {
    return !part.digest.equals(digestsByKey.get(key));
  }

  static String formatVector(VersionVector vector) {
    return vector.getEntries().stream().map(Id::toString).collect(Collectors.joining(","));
  }
}
