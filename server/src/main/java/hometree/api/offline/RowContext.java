package hometree.api.offline;

import hometree.http.Json;
import hometree.model.HouseholdZone;
import hometree.tree.column.Kind;
import java.time.Instant;
import java.time.zone.ZoneRules;
import java.util.stream.Stream;

/**
 * Describes what the columns of a segment depend on besides the revisions. A phone discards its
 * segments when that differs.
 */
final class RowContext {
  private RowContext() {}

  static byte[] encodeContext(HouseholdZone zone) {
    ZoneRules rules = zone.rules();
    return Json.encodeObject(json -> {
      json.writeStringField("offset", rules.getOffset(Instant.EPOCH).toString());
      json.writeStringField("transitions", rules.getTransitions().toString());
      json.writeStringField("transition_rules", rules.getTransitionRules().toString());
      json.writeStringField(
          "extensions", Stream.of(Kind.values()).map(Kind::getExtensions).toList().toString());
    });
  }
}
