package hometree.harness.bench.phones;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.HarnessException;
import hometree.harness.client.ApiClient;
import hometree.harness.client.PageQuery;
import hometree.harness.workload.StandardFolders;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The NAS's answers in one state, against which a phone's stored tree is checked. */
final class ExpectedPages {
  private static final List<String> SORT_KEYS = List.of("name", "modified", "taken", "size");
  private static final List<String> COMPARED_FIELDS =
      List.of("id", "name", "size", "modified", "revision", "tags");

  private final ApiClient client;
  private final Map<Map<String, String>, List<String>> linesByQuery = new LinkedHashMap<>();

  ExpectedPages(ApiClient client) {
    this.client = client;
  }

  /**
   * Adds the count and one page of every folder and group, of the laptop's newest directory, and of
   * the files that a backlog has tagged.
   */
  static ExpectedPages readFolders(PhoneHousehold household) {
    ExpectedPages pages = new ExpectedPages(household.getClient());
    listQueries(household.getClient(), household.getNewestDirectory()).forEach(pages::addQuery);
    return pages;
  }

  /** Returns the queries of {@link #readFolders}, with {@code directoryPath} as the directory. */
  static List<Map<String, String>> listQueries(ApiClient client, String directoryPath) {
    List<Map<String, String>> queries = new ArrayList<>();
    List<String> paths = new ArrayList<>(StandardFolders.PATHS);
    paths.add(directoryPath);
    for (String parent : List.of("/Selections", StandardFolders.VIDEOS_BY_YEAR)) {
      client.forEachEntry(
          PageQuery.ofPath(parent), entry -> paths.add(parent + "/" + entry.name()));
    }
    for (int index = 0; index < paths.size(); index++) {
      String sort = SORT_KEYS.get(index % SORT_KEYS.size());
      queries.add(Map.of("path", paths.get(index), "sort", sort, "order", "desc", "limit", "20"));
    }
    queries.add(Map.of("rule", "tag:trip*", "limit", "20"));
    return queries;
  }

  /**
   * Retains the queries that {@code laterClient} answers equally, and returns their number. While
   * files are only added and copies only found, every state in between has those answers too.
   */
  int retainUnchanged(ApiClient laterClient) {
    ExpectedPages later = new ExpectedPages(laterClient);
    linesByQuery.keySet().forEach(later::addQuery);
    linesByQuery.entrySet().retainAll(later.linesByQuery.entrySet());
    return linesByQuery.size();
  }

  /** {@code query} has {@code path} for a listing, or {@code rule} for a search. */
  void addQuery(Map<String, String> query) {
    String parameters =
        query.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + ApiClient.encodeParameter(entry.getValue()))
            .collect(Collectors.joining("&"));
    String target = "/v1/" + getOperation(query) + "?annotations=true&" + parameters;
    linesByQuery.put(query, describePage(client.sendGet(target).requireSuccess().parseJson()));
  }

  /**
   * Returns the milliseconds of each query, and throws if {@code phone} answers one differently.
   */
  Map<Map<String, String>, Long> checkPhone(BenchPhone phone) {
    Map<Map<String, String>, Long> millisByQuery = new LinkedHashMap<>();
    linesByQuery.forEach((query, expected) -> {
      JsonNode page = phone.readStoredPage(getOperation(query), query);
      List<String> actual = describePage(page);
      if (!actual.equals(expected)) {
        throw new HarnessException(
            "%s answers %s with %s: expected %s".formatted(phone.name, query, actual, expected));
      }
      millisByQuery.put(query, page.path("millis").asLong());
    });
    return millisByQuery;
  }

  private static String getOperation(Map<String, String> query) {
    return query.containsKey("rule") ? "search" : "list";
  }

  private static List<String> describePage(JsonNode page) {
    return Stream.concat(
            Stream.of("count " + page.path("total_count")),
            page.path("entries").valueStream().map(ExpectedPages::describeEntry))
        .toList();
  }

  private static String describeEntry(JsonNode entry) {
    return COMPARED_FIELDS.stream()
        .map(entry::path)
        .filter(value -> value.isValueNode() || !value.isEmpty())
        .map(JsonNode::toString)
        .collect(Collectors.joining(" "));
  }
}
