package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import hometree.content.ContentService;
import hometree.http.Json;
import hometree.http.Timestamps;
import hometree.model.Body;
import hometree.model.Folder;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryType;
import hometree.tree.Page;
import hometree.tree.RevisionInfo;
import hometree.tree.RuleSummary;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes entries as JSON. Member names are encoded once: this is the list path. */
public final class EntryWriter implements Json.ItemWriter<Entry> {
  private static final SerializedString ID = new SerializedString("id");
  private static final SerializedString NAME = new SerializedString("name");
  private static final SerializedString TYPE = new SerializedString("type");
  private static final SerializedString KIND = new SerializedString("kind");
  private static final SerializedString SIZE = new SerializedString("size");
  private static final SerializedString MODIFIED = new SerializedString("modified");
  private static final SerializedString TAKEN = new SerializedString("taken");
  private static final SerializedString REVISION = new SerializedString("revision");
  private static final SerializedString DEVICE = new SerializedString("device");
  private static final SerializedString AVAILABILITY = new SerializedString("availability");
  private static final SerializedString COPY_COUNT = new SerializedString("copy_count");
  private static final SerializedString PATH = new SerializedString("path");

  private final ContentService content;

  public EntryWriter(ContentService content) {
    this.content = content;
  }

  /** Writes {@code entries}, {@code total_count} and {@code next_cursor}. */
  public static <T> void writePage(JsonGenerator json, Page<T> page, Json.ItemWriter<T> writer)
      throws IOException {
    Json.writeObjects(json, "entries", page.entries(), writer);
    json.writeNumberField("total_count", page.totalCount());
    json.writeStringField("next_cursor", page.nextCursor());
  }

  /** Writes the members that {@code details} has in addition to its entry and path. */
  public static void writeAnnotations(JsonGenerator json, EntryDetails details) throws IOException {
    writeTextMap(json, "attributes", details.attributes());
    writeTextMap(json, "attribute_revisions", details.revisions());
    Json.writeStrings(json, "tags", details.tags());
    Json.writeStrings(json, "links", details.links());
    if (!details.linkFolderIds().isEmpty()) {
      writeTextMap(json, "link_folder_ids", details.linkFolderIds());
    }
    Json.writeObjects(json, "conflicts", details.conflicts(), EntryWriter::writeRevision);
    Json.writeObjects(json, "history", details.history(), EntryWriter::writeRevision);
    Json.writeObjects(
        json,
        "annotated_copies",
        details.annotatedCopies(),
        (item, copy) -> {
          item.writeStringField("id", copy.entry().id());
          item.writeStringField("path", copy.path());
          writeTextMap(item, "attributes", copy.attributes());
          Json.writeStrings(item, "tags", copy.tags());
        });
    Folder folder = details.folder();
    if (folder != null) {
      json.writeStringField("rule", folder.rule());
      Json.writeStrings(json, "group_by", folder.groupBy());
    }
  }

  static void writeRuleWarnings(JsonGenerator json, RuleSummary summary) throws IOException {
    if (!summary.warnings().isEmpty()) {
      Json.writeStrings(json, "rule_warnings", summary.warnings());
    }
  }

  static void writeRevision(JsonGenerator json, RevisionInfo revision) throws IOException {
    json.writeStringField("field", revision.field());
    json.writeStringField("value", revision.value());
    json.writeStringField("revision", revision.revision().toString());
    json.writeStringField("device", revision.device());
    json.writeStringField("timestamp", Timestamps.formatInstant(revision.timestampMillis()));
  }

  @Override
  public void writeMembers(JsonGenerator json, Entry entry) throws IOException {
    writeEntry(json, entry, entry.path());
  }

  void writeEntry(JsonGenerator json, Entry entry, @Nullable String path) throws IOException {
    boolean hasTaken = !entry.isDirectory() && entry.takenSeconds() != Body.NO_DATE;
    writeString(json, ID, entry.id());
    writeString(json, NAME, entry.name());
    writeString(json, TYPE, entry.type().getWireName());
    if (entry.type() == EntryType.FILE) {
      writeString(json, KIND, entry.kind().getWireName());
    }
    json.writeFieldName(SIZE);
    json.writeNumber(entry.size());
    writeString(json, MODIFIED, Timestamps.formatInstant(entry.modifiedMillis()));
    writeString(
        json, TAKEN, hasTaken ? Timestamps.formatLocalDateTime(entry.takenSeconds()) : null);
    writeString(json, REVISION, entry.revision().isNone() ? null : entry.revision().toString());
    writeString(json, DEVICE, entry.device().isEmpty() ? null : entry.device());
    writeString(json, AVAILABILITY, content.getAvailability(entry).getWireName());
    if (entry.copyCount() > 0) {
      json.writeFieldName(COPY_COUNT);
      json.writeNumber(entry.copyCount());
    }
    if (path != null) {
      writeString(json, PATH, path);
    }
  }

  private static void writeTextMap(JsonGenerator json, String name, Map<String, ?> values)
      throws IOException {
    json.writeObjectFieldStart(name);
    for (Map.Entry<String, ?> member : values.entrySet()) {
      Json.writeText(json, member.getKey(), member.getValue());
    }
    json.writeEndObject();
  }

  private static void writeString(JsonGenerator json, SerializedString name, @Nullable String value)
      throws IOException {
    json.writeFieldName(name);
    json.writeString(value);
  }
}
