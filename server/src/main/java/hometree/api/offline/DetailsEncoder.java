package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.api.endpoint.EntryWriter;
import hometree.http.Json;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.column.SearchFolding;
import hometree.tree.export.TreeWalker;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes annotations. Those of a disk entry are stored once, by ID; each listing that has the
 * entry repeats only what its rows show. Thread-safe.
 */
final class DetailsEncoder {
  /** Listings repeat nothing of longer details, which bounds their time and bytes per entry. */
  private static final int MAX_SUMMARIZED_LENGTH = 4096;

  private final TreeWalker walker;
  private final IdSet oversizedIds;

  /** {@link #encodeDetails} keeps {@code oversizedIds} current. */
  DetailsEncoder(TreeWalker walker, IdSet oversizedIds) {
    this.walker = walker;
    this.oversizedIds = oversizedIds;
  }

  /** Returns null unless {@code id} is a disk entry with annotations. */
  @Nullable String encodeDetails(Id id) {
    EntryDetails details = walker.findAnnotations(id);
    if (details == null) {
      return null;
    }
    String text = encodeText(json -> EntryWriter.writeAnnotations(json, details));
    if (text.length() > MAX_SUMMARIZED_LENGTH) {
      oversizedIds.add(id);
    } else {
      oversizedIds.remove(id);
    }
    return text;
  }

  /** Returns the JSON in a listing, or "". Must follow {@link #encodeDetails} of a disk entry. */
  String encodeSummary(Entry entry) {
    if (!walker.isDiskEntry(entry)) {
      return encodeText(json -> writeFolderDetails(json, entry));
    }
    if (!walker.isAnnotated(entry.recordId())) {
      return "";
    }
    return encodeText(json -> {
      if (walker.isHidden(entry.recordId())) {
        json.writeBooleanField("hidden", true);
      }
      String displayName = walker.findDisplayName(entry.recordId());
      if (displayName != null) {
        json.writeStringField("display_name", displayName);
        json.writeStringField("folded_display_name", SearchFolding.foldText(displayName));
      }
      if (oversizedIds.contains(entry.recordId())) {
        json.writeBooleanField("oversized", true);
        return;
      }
      EntryDetails details = walker.findDetails(entry);
      if (details != null) {
        writeSummary(json, details);
        Json.writeObjects(
            json,
            "annotated_copies",
            details.annotatedCopies(),
            (item, copy) -> {
              item.writeStringField("id", copy.entry().id());
              writeSummary(item, copy);
            });
      }
    });
  }

  private void writeFolderDetails(JsonGenerator json, Entry entry) throws IOException {
    EntryDetails details = walker.findDetails(entry);
    if (details != null) {
      EntryWriter.writeAnnotations(json, details);
    } else {
      json.writeStringField("id", entry.id());
      Json.writeStrings(json, "history", List.of());
    }
  }

  private static void writeSummary(JsonGenerator json, EntryDetails details) throws IOException {
    Json.writeStrings(json, "tags", details.tags());
    json.writeObjectFieldStart("attributes");
    if (details.attributes().containsKey(Fields.RATING)) {
      json.writeStringField(Fields.RATING, details.attributes().get(Fields.RATING));
    }
    json.writeEndObject();
  }

  private static String encodeText(Json.MemberWriter writer) {
    return new String(Json.encodeObject(writer), UTF_8);
  }
}
