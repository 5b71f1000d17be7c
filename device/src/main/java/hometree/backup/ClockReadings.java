package hometree.backup;

import static hometree.backup.Retention.DAY_MILLIS;

import hometree.index.Household;
import hometree.model.DeviceId;
import java.time.Instant;
import java.util.List;

/**
 * The clocks of a backup's host and of the other devices at one instant. The household's reference
 * date is no second clock: it can be the host's own date.
 *
 * @param hostMillis by the host's wall clock
 */
record ClockReadings(long hostMillis, DeviceId host, Household household) {
  static ClockReadings readClocks(BackupContext context) {
    return new ClockReadings(
        context.clock().millis(),
        context.replica().getDeviceId(),
        context.replica().getSnapshot().getHousehold());
  }

  /** Returns the present as the end of a span. */
  static Retention.Time readTime(BackupContext context, long runningMillis) {
    return readClocks(context)
        .toTime(
            runningMillis,
            context.content().getSources().connectedDevices().stream()
                .filter(device -> !device.equals(context.replica().getDeviceId()))
                .map(context.replica().getClockSkews()::getSkewMillis)
                .toList());
  }

  /** {@code skewsMillis} has the clock of each other connected device minus that of the host. */
  Retention.Time toTime(long runningMillis, List<Long> skewsMillis) {
    return new Retention.Time(
        Math.max(hostMillis, getReferenceMillis() - DAY_MILLIS),
        runningMillis,
        skewsMillis.stream()
            .map(skew -> toLocalDay(hostMillis + skew))
            .reduce(findOtherDay(), Math::max),
        !skewsMillis.isEmpty());
  }

  /** Confirms {@code ending} if another device has published a date since then. */
  Retention.Time confirmTime(Retention.Time ending) {
    return ending.isConfirmed() || findOtherDay() <= ending.otherDay()
        ? ending
        : new Retention.Time(ending.wallMillis(), ending.runningMillis(), findOtherDay(), true);
  }

  /** Returns the whole days since the confirmed {@code ending}, even if one clock is wrong. */
  long countAgreedDaysSince(Retention.Time ending) {
    long endDay = Math.max(toUtcDay(ending.wallMillis()), toLocalDay(ending.wallMillis()));
    return findAgreedDay() - Math.max(endDay, ending.otherDay()) - 1;
  }

  /** Returns the latest epoch day that the host's clock and another one have both reached. */
  long findAgreedDay() {
    return Math.min(Math.min(toUtcDay(hostMillis), toLocalDay(hostMillis)), findOtherDay());
  }

  /** Returns the latest epoch day that another active device has published, or 0. */
  long findOtherDay() {
    return household.presences().entrySet().stream()
        .filter(entry -> !entry.getKey().equals(host) && household.isActive(entry.getKey()))
        .mapToLong(entry -> entry.getValue().date().toEpochDay())
        .max()
        .orElse(0);
  }

  private long getReferenceMillis() {
    return household.referenceDate().toEpochDay() * DAY_MILLIS;
  }

  private long toLocalDay(long millis) {
    return household
        .timeZone()
        .toLocalTime(Instant.ofEpochMilli(millis))
        .toLocalDate()
        .toEpochDay();
  }

  private static long toUtcDay(long millis) {
    return Math.floorDiv(millis, DAY_MILLIS);
  }
}
