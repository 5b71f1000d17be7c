package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.api.endpoint.EntryWriter;
import hometree.http.Json;
import hometree.model.Id;
import hometree.tree.EntryDetails;
import hometree.tree.records.RecordView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The annotations, conflicts and history of consecutive annotated entries of one block. Each has a
 * line feed, its ID, a space and a JSON object.
 *
 * @param isFull whether its size has ended it, so that it cannot take a further row
 */
record AnnotationPart(IntList rows, boolean isFull, Part part) {
  private static final int MAX_BYTES = 256 << 10;

  /**
   * Splits the annotated ones of {@code blockRows} into parts. Reuses those of {@code oldParts}
   * that have the same rows and none of {@code changedRows}.
   */
  static List<AnnotationPart> splitRows(
      RecordView view, int[] blockRows, List<AnnotationPart> oldParts, RoaringBitmap changedRows) {
    IntList rows = IntArrayList.toList(IntStream.of(blockRows).filter(view::isAnnotated));
    List<AnnotationPart> parts = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += parts.getLast().rows.size()) {
      IntList remaining = rows.subList(start, rows.size());
      parts.add(
          oldParts.stream()
              .filter(old -> old.isFirstPartOf(remaining))
              .filter(old -> old.rows.intStream().noneMatch(changedRows::contains))
              .findFirst()
              .orElseGet(() -> encodeFirstPart(view, remaining)));
    }
    return parts;
  }

  byte[] loadBytes(RecordView view) {
    return part.loadBytes(() -> {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      rows.forEach((int row) -> writeLine(output, view, row));
      return output.toByteArray();
    });
  }

  private boolean isFirstPartOf(IntList remaining) {
    return rows.equals(
        isFull ? remaining.subList(0, Math.min(rows.size(), remaining.size())) : remaining);
  }

  private static AnnotationPart encodeFirstPart(RecordView view, IntList remaining) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int count = 0;
    while (count < remaining.size() && output.size() < MAX_BYTES) {
      writeLine(output, view, remaining.getInt(count++));
    }
    return new AnnotationPart(
        new IntArrayList(remaining.subList(0, count)),
        output.size() >= MAX_BYTES,
        new Part(output.toByteArray()));
  }

  private static void writeLine(ByteArrayOutputStream output, RecordView view, int row) {
    EntryDetails details = view.findDetails(row);
    if (details == null) {
      return;
    }
    List<String> copyIds = view.listAnnotatedCopies(row).stream().map(Id::toString).toList();
    output.writeBytes(("\n" + details.entry().id() + " ").getBytes(UTF_8));
    output.writeBytes(
        Json.encodeObject(json -> {
          EntryWriter.writeAnnotations(json, details);
          Json.writeStrings(json, "copy_ids", copyIds);
        }));
  }
}
