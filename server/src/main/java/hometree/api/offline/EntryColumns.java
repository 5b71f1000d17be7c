package hometree.api.offline;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Json;
import hometree.model.Body;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.column.SearchFolding;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Writes entries as one JSON array per member, which compresses well. {@code
 * web/offline/entry-chunk.js} reads them.
 */
final class EntryColumns {
  private final List<ExportedEntry> exported;
  private final List<Entry> entries;

  EntryColumns(List<ExportedEntry> exported) {
    this.exported = exported;
    this.entries = exported.stream().map(ExportedEntry::entry).toList();
  }

  void writeColumns(JsonGenerator json) throws IOException {
    Json.writeStrings(json, "names", mapEntries(Entry::name));
    writeFoldedNames(json);
    writeDictionary(json, "types", mapEntries(Entry::type), type -> type.getWireName());
    writeDictionary(json, "kinds", mapEntries(Entry::kind), kind -> kind.getWireName());
    writeDictionary(json, "devices", mapEntries(Entry::device), Function.identity());
    writeIds(json, "ids", mapEntries(Entry::recordId));
    writeIds(
        json,
        "revisions",
        mapEntries(
            entry -> entry.revision().equals(entry.recordId()) ? Id.NONE : entry.revision()));
    writeIds(
        json,
        "content_versions",
        mapEntries(entry ->
            entry.contentVersion().equals(entry.revision()) ? Id.NONE : entry.contentVersion()));
    writeIds(json, "containers", exported.stream().map(ExportedEntry::containerId).toList());
    writeNumbers(json, "sizes", Entry::size);
    writeNumbers(json, "copy_counts", Entry::copyCount);
    writeDeltas(
        json, "modified", entries.stream().mapToLong(EntryColumns::getModifiedSeconds).toArray());
    writeNumbers(json, "modified_millis", entry -> Math.floorMod(entry.modifiedMillis(), 1000));
    writeNumbers(
        json,
        "taken_offsets",
        entry ->
            entry.takenSeconds() == Body.NO_DATE
                ? 0
                : entry.takenSeconds() - getModifiedSeconds(entry));
    writeDetails(json);
  }

  private static long getModifiedSeconds(Entry entry) {
    return Math.floorDiv(entry.modifiedMillis(), 1000);
  }

  private <T> List<T> mapEntries(Function<Entry, T> function) {
    return entries.stream().map(function).toList();
  }

  /** Writes, by index, the search forms that are not simply the name in lower case. */
  private void writeFoldedNames(JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("folded_names");
    for (int index = 0; index < entries.size(); index++) {
      String name = entries.get(index).name();
      String folded = SearchFolding.foldText(name);
      if (!folded.equals(name.toLowerCase(Locale.ROOT))) {
        json.writeStringField(Integer.toString(index), folded);
      }
    }
    json.writeEndObject();
  }

  private void writeDetails(JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("details");
    for (int index = 0; index < exported.size(); index++) {
      String details = exported.get(index).detailsJson();
      if (!details.isEmpty()) {
        json.writeFieldName(Integer.toString(index));
        json.writeRawValue(details);
      }
    }
    json.writeEndObject();
  }

  private void writeNumbers(JsonGenerator json, String name, ToLongFunction<Entry> getValue)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(entries.stream().mapToLong(getValue).toArray(), 0, entries.size());
  }

  private static void writeIds(JsonGenerator json, String name, List<Id> ids) throws IOException {
    json.writeObjectFieldStart(name);
    writeDictionary(
        json, "streams", ids.stream().map(Id::stream).toList(), HexFormat.of()::toHexDigits);
    writeDeltas(json, "sequences", ids.stream().mapToLong(Id::sequence).toArray());
    json.writeEndObject();
  }

  private static void writeDeltas(JsonGenerator json, String name, long[] values)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (int index = 0; index < values.length; index++) {
      json.writeNumber(values[index] - (index == 0 ? 0 : values[index - 1]));
    }
    json.writeEndArray();
  }

  private static <T> void writeDictionary(
      JsonGenerator json, String name, List<T> values, Function<T, String> formatValue)
      throws IOException {
    Map<T, Integer> indexes = new LinkedHashMap<>();
    json.writeObjectFieldStart(name);
    json.writeArrayFieldStart("indexes");
    for (T value : values) {
      json.writeNumber(indexes.computeIfAbsent(value, _ -> indexes.size()));
    }
    json.writeEndArray();
    Json.writeStrings(json, "values", indexes.keySet().stream().map(formatValue).toList());
    json.writeEndObject();
  }
}
