package hometree.api.offline;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.api.endpoint.EntryWriter;
import hometree.http.Json;
import hometree.index.Household;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.records.FolderOutline;
import hometree.tree.records.RecordView;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Encodes a client's folders, and the household's values on which its rules depend, as JSON. */
final class OutlineEncoder {
  /** The page evaluates rules with dates from 1950 to 2099. */
  private static final Instant FIRST_TIME = Instant.parse("1949-12-01T00:00:00Z");

  private static final Instant LAST_TIME = Instant.parse("2100-02-01T00:00:00Z");

  private OutlineEncoder() {}

  static byte[] encodeOutline(RecordView view) {
    Household household = view.getState().household;
    return Json.encodeObject(json -> {
      json.writeBooleanField("scoped", view.isScoped());
      json.writeStringField("reference_date", household.referenceDate().toString());
      Json.writeStrings(json, "path_folder_ids", view.getOutline().listPathFolderIds());
      Json.writeStrings(json, "merging_folder_ids", view.getOutline().listMergingFolderIds());
      writeOffsets(json, household.timeZone().rules());
      Json.writeObjects(json, "nodes", view.getOutline().getNodes(), OutlineEncoder::writeNode);
    });
  }

  private static void writeOffsets(JsonGenerator json, ZoneRules rules) throws IOException {
    json.writeObjectFieldStart("zone_offsets");
    json.writeArrayFieldStart("transitions");
    List<ZoneOffset> offsets = new ArrayList<>(List.of(rules.getOffset(FIRST_TIME)));
    for (ZoneOffsetTransition next = rules.nextTransition(FIRST_TIME);
        next != null && next.getInstant().isBefore(LAST_TIME);
        next = rules.nextTransition(next.getInstant())) {
      json.writeNumber(next.getInstant().toEpochMilli());
      offsets.add(next.getOffsetAfter());
    }
    json.writeEndArray();
    json.writeArrayFieldStart("millis");
    for (ZoneOffset offset : offsets) {
      json.writeNumber(offset.getTotalSeconds() * 1000L);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeNode(JsonGenerator json, FolderOutline.Node node) throws IOException {
    Entry entry = node.entry();
    json.writeStringField("id", entry.id());
    json.writeStringField("name", entry.name());
    json.writeStringField("parent_id", node.parentId());
    json.writeStringField("members", node.members().name().toLowerCase(Locale.ROOT));
    Json.writeText(json, "revision", entry.revision().isNone() ? null : entry.revision());
    json.writeStringField("device", entry.device().isEmpty() ? null : entry.device());
    EntryDetails details = node.details();
    if (details != null) {
      json.writeObjectFieldStart("details");
      EntryWriter.writeAnnotations(json, details);
      json.writeEndObject();
    }
  }
}
