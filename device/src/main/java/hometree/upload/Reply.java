package hometree.upload;

import hometree.model.Id;
import java.util.List;

/**
 * The host's answer to an {@link Operation}.
 *
 * @param revisions a replica that has these shows the {@code outcomes}
 */
public record Reply(List<Outcome> outcomes, List<Id> revisions, List<Version> versions) {
  static final Reply EMPTY = ofOutcomes(List.of(), List.of());

  static Reply ofOutcomes(List<Outcome> outcomes, List<Id> revisions) {
    return new Reply(outcomes, revisions, List.of());
  }
}
