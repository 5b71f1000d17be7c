package hometree.harness.bench.phones;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the results of {@link HomeScenario} as Markdown. Times are seconds. */
final class HomeReport {
  private static final List<String> PHASES =
      List.of("wake_ms", "request_ms", "answer_ms", "published_ms", "listed_ms", "limit_ms");
  private static final String HEADER =
      """
      | Phone | Behind | Wake | Request | Answer | Stored | Listed | Limit | Computing | Receiving | On disk | Waiting | CPU | MB | Requests | Member |
      |---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
      """;

  private HomeReport() {}

  static String formatTable(JsonNode round) {
    StringBuilder text = new StringBuilder("\n" + formatSummary(round) + "\n\n");
    if (hasVisits(round)) {
      text.append("| Phone | Behind | New parts in each visit | Complete |\n|---|---|---|---|\n");
      round
          .path("phones")
          .forEach(phone ->
              text.append(
                  formatRow(
                      Stream.of(
                          phone.path("name").asText(),
                          phone.path("behind").asText("new"),
                          "" + phone.path("new_parts"),
                          "" + phone.path("complete")))));
    } else {
      text.append(HEADER);
      round.path("phones").forEach(phone -> text.append(formatPhone(phone)));
      List<JsonNode> phones = listPhones(round, true);
      text.append(formatQuantile("Half", phones, phones.size() / 2));
      text.append(formatQuantile("90%", phones, phones.size() * 9 / 10 - 1));
      text.append(formatQuantile("Last", phones, phones.size() - 1));
    }
    if (round.has("nas_start")) {
      text.append("\nThe NAS's start: " + formatUsage(round.path("nas_start")) + ".");
    }
    return text
        + "\nThe NAS after the round: "
        + round.path("nas_background").asText()
        + ".\n"
        + round.path("error").asText();
  }

  static String formatSummary(JsonNode round) {
    StringBuilder text = new StringBuilder(round.path("condition").asText() + ": ");
    if (hasVisits(round)) {
      List<JsonNode> visits =
          round
              .path("phones")
              .valueStream()
              .flatMap(phone -> phone.path("new_parts").valueStream())
              .toList();
      text.append(
          "%d of %d visits stored nothing; %d of %d phones complete; "
              .formatted(
                  visits.stream().filter(count -> count.asLong() == 0).count(),
                  visits.size(),
                  round
                      .path("phones")
                      .valueStream()
                      .filter(phone -> phone.path("complete").asBoolean())
                      .count(),
                  round.path("phones").size()));
    } else {
      List<JsonNode> phones = listPhones(round, true);
      text.append(formatSlowest("returning", phones))
          .append(formatSlowest("new", listPhones(round, false)));
      text.append(
          "first request after "
              + formatMaximum(
                  phones,
                  phone ->
                      phone.path("request_ms").asLong(phone.path("listed_ms").asLong())
                          - phone.path("wake_ms").asLong())
              + " s; ");
    }
    if (round.has("nas_start_ms")) {
      text.append("NAS start " + formatSeconds(round.path("nas_start_ms").asLong()) + " s; ");
    }
    if (round.has("nas_cpu_ms")) {
      text.append(
          "NAS "
              + formatUsage(round)
              + " in "
              + formatSeconds(round.path("duration_ms").asLong())
              + " s; ");
    }
    return text
        + (round.has("error")
            ? "CHECK FAILED"
            : "%s pages equal, %s changed meanwhile"
                .formatted(round.path("checked_pages"), round.path("changed_pages")));
  }

  private static boolean hasVisits(JsonNode round) {
    return round.path("phones").path(0).has("new_parts");
  }

  private static List<JsonNode> listPhones(JsonNode round, boolean isReturning) {
    return round
        .path("phones")
        .valueStream()
        .filter(phone -> phone.has("behind") == isReturning)
        .toList();
  }

  private static String formatSlowest(String label, List<JsonNode> phones) {
    return phones.isEmpty()
        ? ""
        : "%s %s%s s (limit %s); "
            .formatted(
                label,
                phones.stream().anyMatch(phone -> phone.path("timed_out").asBoolean())
                    ? "over "
                    : "",
                formatMaximum(phones, phone -> phone.path("listed_ms").asLong()),
                formatMaximum(phones, phone -> phone.path("limit_ms").asLong()));
  }

  private static String formatMaximum(List<JsonNode> phones, Function<JsonNode, Long> getMillis) {
    return formatSeconds(phones.stream().map(getMillis).reduce(0L, Math::max));
  }

  private static String formatPhone(JsonNode phone) {
    JsonNode spent = phone.path("spent_ms");
    return formatRow(
        Stream.of(
                Stream.of(phone.path("name").asText(), phone.path("behind").asText("new")),
                PHASES.stream()
                    .map(
                        phase -> phone.has(phase) ? formatSeconds(phone.path(phase).asLong()) : ""),
                Stream.of("computing", "receiving", "on_disk", "waiting")
                    .map(activity -> formatSeconds(sumMembers(spent, activity))),
                Stream.of(
                    formatSeconds(sumMembers(phone.path("cpu_ms"), "")),
                    String.format(Locale.ROOT, "%.1f", phone.path("received_bytes").asLong() / 1e6),
                    phone.path("request_count").asText(),
                    phone.path("member").asText()))
            .flatMap(cells -> cells));
  }

  private static long sumMembers(JsonNode object, String prefix) {
    return object
        .propertyStream()
        .filter(member -> member.getKey().startsWith(prefix))
        .mapToLong(member -> member.getValue().asLong())
        .sum();
  }

  private static String formatQuantile(String label, List<JsonNode> phones, int rank) {
    return formatRow(
        Stream.concat(
            Stream.of(label, ""),
            PHASES.stream()
                .map(phase ->
                    formatSeconds(
                        phones.stream()
                            .mapToLong(phone -> phone.path(phase).asLong())
                            .sorted()
                            .toArray()[rank]))));
  }

  private static String formatUsage(JsonNode usage) {
    return "%s CPU-s, %d MB read"
        .formatted(
            formatSeconds(usage.path("nas_cpu_ms").asLong()),
            usage.path("nas_read_bytes").asLong() / 1_000_000);
  }

  private static String formatRow(Stream<String> cells) {
    return cells.collect(Collectors.joining(" | ", "| ", " |\n"));
  }

  private static String formatSeconds(long millis) {
    return String.format(Locale.ROOT, "%.1f", millis / 1000.0);
  }
}
