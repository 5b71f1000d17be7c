package hometree.backup;

import hometree.backup.BackupService.RestorePage;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The restores that have further pages. Each page of one must follow the same plan. Thread-safe.
 */
final class RestorePlans {
  private static final int MAX_PLAN_COUNT = 32;
  private static final Pattern CURSOR =
      Pattern.compile(
          "([0-9a-f-]{36}):([0-9]{1,3}(:[0-9a-f]{16}-[0-9]{1,10})?|[0-9]{1,3}:[0-9]{1,18})");

  /** The least recently read first. Guarded by itself. */
  private final SequencedMap<String, RestorePlan> plansById = new LinkedHashMap<>();

  RestorePage readFirstPage(RestorePlan plan) {
    return readPage(UUID.randomUUID().toString(), plan, "");
  }

  RestorePage readPage(String cursor) {
    Matcher matcher = CURSOR.matcher(cursor);
    if (!matcher.matches()) {
      throw createRefusal(cursor);
    }
    RestorePlan plan;
    synchronized (plansById) {
      plan = plansById.get(matcher.group(1));
    }
    if (plan == null) {
      throw new HometreeException(
          ErrorCode.CURSOR_EXPIRED, "the restore of this cursor has ended; start again");
    }
    try {
      return readPage(matcher.group(1), plan, matcher.group(2));
    } catch (NumberFormatException e) {
      throw createRefusal(cursor);
    }
  }

  private static HometreeException createRefusal(String cursor) {
    return new HometreeException(
        ErrorCode.INVALID_REQUEST, "\"%s\" is not a cursor of this request".formatted(cursor));
  }

  private RestorePage readPage(String id, RestorePlan plan, String position) {
    RestorePage page = plan.readPage(position);
    if (page.nextCursor() == null) {
      synchronized (plansById) {
        plansById.remove(id);
      }
      return page;
    }
    synchronized (plansById) {
      plansById.putLast(id, plan);
      if (plansById.size() > MAX_PLAN_COUNT) {
        plansById.pollFirstEntry();
      }
    }
    return new RestorePage(
        page.volume(), page.files(), id + ":" + page.nextCursor(), page.warnings());
  }
}
