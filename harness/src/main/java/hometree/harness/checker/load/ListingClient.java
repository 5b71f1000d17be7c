package hometree.harness.checker.load;

import hometree.harness.Concurrency;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Marks;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Page;
import hometree.harness.client.PageQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists the log folder, page by page through the API or at once through WebDAV. */
final class ListingClient {
  private static final List<String> SORT_KEYS = List.of("name", "modified", "taken", "size");
  private static final Pattern CHILD_HREF =
      Pattern.compile("href>/dav" + Plan.LOG_FOLDER + "/([^/<]+)");
  private static final int MAX_PAGE_DELAY_MILLIS = 20;
  private static final int MAX_PAGE_COUNT = 6;

  /** A listing, and the session to continue with. */
  record Result(Listing listing, Session session) {}

  private final Random random;
  private int previousEntryCount;

  ListingClient(Random random) {
    this.random = random;
  }

  /** Records one listing and returns the continued session, or null if the listing failed. */
  @Nullable Session recordListing(CheckedDevice device, Session session) {
    boolean hasToken = !session.name().isEmpty();
    boolean usesWebDav = !hasToken && random.nextInt(4) == 0;
    Result result =
        device.tryRequests(
            "list",
            hasToken,
            () -> usesWebDav ? listThroughWebDav(device) : listPages(device, session));
    if (result == null) {
      return null;
    }
    device.recorder.recordEvent(result.listing());
    return result.session();
  }

  Result listPages(CheckedDevice device, Session session) {
    int incarnation = device.getIncarnation();
    long startMicros = Event.getCurrentMicros();
    PageQuery query =
        PageQuery.ofPath(Plan.LOG_FOLDER)
            .withSort(SORT_KEYS.get(random.nextInt(SORT_KEYS.size())), random.nextBoolean())
            .withLimit(
                Math.clamp(
                    previousEntryCount / random.nextInt(1, MAX_PAGE_COUNT),
                    20,
                    PageQuery.MAX_LIMIT));
    List<String> names = new ArrayList<>();
    Set<Long> totalCounts = new TreeSet<>();
    String token = session.token();
    int pageCount = 0;
    long slowestRequestMicros = 0;
    do {
      Concurrency.sleep(
          Duration.ofMillis(pageCount++ == 0 ? 0 : random.nextInt(MAX_PAGE_DELAY_MILLIS)));
      long requestMicros = Event.getCurrentMicros();
      ApiResponse response =
          device.getClient(token).sendGet(query.toRequestTarget()).requireSuccess();
      slowestRequestMicros =
          Math.max(slowestRequestMicros, Event.getCurrentMicros() - requestMicros);
      token = session.name().isEmpty() ? "" : CheckedDevice.getToken(response);
      Page page = response.parseAs(Page.class);
      page.entries().forEach(entry -> names.add(entry.name()));
      totalCounts.add(page.totalCount());
      query = query.withCursor(page.nextCursor());
    } while (query.cursor() != null);
    previousEntryCount = names.size();
    List<String> anomalies =
        totalCounts.equals(Set.of((long) names.size()))
            ? List.of()
            : List.of(names.size() + " entries with total_count " + totalCounts);
    Listing listing =
        new Listing(
            device.index,
            device.confirmIncarnation(incarnation),
            session.name(),
            "api",
            pageCount,
            Marks.parseNames(names, anomalies),
            slowestRequestMicros,
            startMicros,
            Event.getCurrentMicros());
    return new Result(listing, new Session(session.name(), token));
  }

  private static Result listThroughWebDav(CheckedDevice device) {
    int incarnation = device.getIncarnation();
    long startMicros = Event.getCurrentMicros();
    String document =
        device
            .getClient()
            .withHeader("Depth", "1")
            .sendRequest("PROPFIND", "/dav" + Plan.LOG_FOLDER, null)
            .requireSuccess()
            .getText();
    long requestMicros = Event.getCurrentMicros() - startMicros;
    List<String> names =
        CHILD_HREF
            .matcher(document)
            .results()
            .map(match -> match.group(1).replace("%7E", "~"))
            .toList();
    Listing listing =
        new Listing(
            device.index,
            device.confirmIncarnation(incarnation),
            "",
            "webdav",
            1,
            Marks.parseNames(names, List.of()),
            requestMicros,
            startMicros,
            Event.getCurrentMicros());
    return new Result(listing, Session.NONE);
  }
}
