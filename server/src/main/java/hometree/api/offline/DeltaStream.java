package hometree.api.offline;

import hometree.http.Json;
import hometree.model.VersionVector;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * One response, as a zlib stream: a header, the parts on which all segments depend, further {@link
 * CompressedFrame frames}, and a trailer. {@code web/offline/tree-delta.js} reads it.
 */
final class DeltaStream {
  /** Increases with each change of an encoding, or of how a file's name gives its kind. */
  private static final int FORMAT = 6;

  private static final String CONTEXT_KEY = "context";
  private static final String FOLDING_KEY = "folding";
  static final List<String> COMMON_KEYS = List.of(CONTEXT_KEY, FOLDING_KEY);

  private final CompressedFrame.ZlibWriter writer;
  private final DeltaRequest request;

  DeltaStream(OutputStream output, DeltaRequest request) throws IOException {
    writer = new CompressedFrame.ZlibWriter(output);
    this.request = request;
  }

  /**
   * @param vector that of the snapshot of the segments
   * @param context the result of {@link RowContext} for that snapshot
   * @param folding equal to {@link FoldingTable#PART}
   */
  void writeHeader(
      VersionVector vector,
      Part context,
      Part folding,
      List<String> expectedKeys,
      Json.MemberWriter members)
      throws IOException {
    writeJsonFrame(
        "header",
        json -> {
          json.writeNumberField("format", FORMAT);
          json.writeStringField("vector", DeltaRequest.formatVector(vector));
          Json.writeStrings(json, "expected_keys", expectedKeys);
          members.writeMembers(json);
        });
    writePart(CONTEXT_KEY, context);
    writePart(FOLDING_KEY, folding);
  }

  /** Writes a part that has no entries, unless the phone has it. */
  void writePart(String key, Part part) throws IOException {
    if (request.lacksPart(key, part)) {
      writer.writeFrame(part.loadFrame(key, null, null, null, SegmentSource.EMPTY));
    }
  }

  void writeFrame(CompressedFrame frame) throws IOException {
    writer.writeFrame(frame);
  }

  void writeTrailer(Json.MemberWriter members) throws IOException {
    writeJsonFrame("trailer", members);
    writer.writeTrailer();
  }

  private void writeJsonFrame(String key, Json.MemberWriter members) throws IOException {
    List<Section> sections = List.of(new Section(Json.encodeObject(members)));
    writer.writeFrame(new CompressedFrame(key, "", sections, new byte[0]));
  }
}
