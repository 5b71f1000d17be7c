package hometree.media.date;

import com.drew.imaging.FileType;
import hometree.media.MediaMetadata;
import hometree.media.MediaSource;
import hometree.model.HouseholdZone;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** Chooses the capture date of a file among those in its bytes, its sidecars and its name. */
public final class CaptureDateReader {
  /** The directory that contains the files. */
  @FunctionalInterface
  public interface SidecarLookup {
    /** Returns the content of the regular file {@code name}, or null if there is none. */
    byte @Nullable [] findSidecar(String name) throws IOException;
  }

  private interface Parser {
    void parse() throws IOException;
  }

  private final HouseholdZone zone;
  private final @Nullable SidecarLookup sidecars;

  /**
   * Converts UTC times to local time in {@code zone}; local times stay as written. {@code sidecars}
   * is null for a directory that has none.
   */
  public CaptureDateReader(HouseholdZone zone, @Nullable SidecarLookup sidecars) {
    this.zone = zone;
    this.sidecars = sidecars;
  }

  /**
   * Returns the capture date of the file {@code name}, or null if {@code modifiedMillis} is the
   * best estimate.
   *
   * @throws IOException only if a read fails; damaged metadata holds no date
   */
  public @Nullable CaptureDate readDate(String name, long modifiedMillis, MediaSource source)
      throws IOException {
    DateCollector dates = readEmbeddedDates(source);
    if (sidecars != null) {
      collectSidecarDates(sidecars, name, dates);
    }
    if (dates.accepts(Evidence.NAME_TIME)) {
      NameDates.collectDates(name, dates);
    }
    CaptureDate date = dates.findBest();
    return isMtimeMorePrecise(zone, date, modifiedMillis) ? null : date;
  }

  /** Returns the date in the bytes of {@code source}, or null. */
  public @Nullable CaptureDate readEmbeddedDate(MediaSource source) throws IOException {
    return readEmbeddedDates(source).findBest();
  }

  /** Returns the date that the sidecar {@code name} holds for other files, or null. */
  public @Nullable CaptureDate readSidecarDate(String name, MediaSource source) throws IOException {
    DateCollector dates = new DateCollector(zone);
    byte[] sidecar = source.readBytes(0, Sidecars.MAX_BYTES);
    parseLeniently(() -> Sidecars.collectDates(name, sidecar, dates));
    return dates.findBest();
  }

  /** Returns whether {@code name} has the day of {@code modifiedMillis}, and no time. */
  public static boolean hasDayOfMtime(HouseholdZone zone, String name, long modifiedMillis) {
    DateCollector dates = new DateCollector(zone);
    NameDates.collectDates(name, dates);
    return isMtimeMorePrecise(zone, dates.findBest(), modifiedMillis);
  }

  private static boolean isMtimeMorePrecise(
      HouseholdZone zone, @Nullable CaptureDate date, long modifiedMillis) {
    LocalDate modifiedDay = zone.toLocalTime(Instant.ofEpochMilli(modifiedMillis)).toLocalDate();
    return date != null
        && date.evidence() == Evidence.NAME_DAY
        && date.time().toLocalDate().equals(modifiedDay);
  }

  private DateCollector readEmbeddedDates(MediaSource source) throws IOException {
    DateCollector dates = new DateCollector(zone);
    parseLeniently(() -> collectEmbeddedDates(source, dates));
    source.rethrowReadFailure();
    return dates;
  }

  private static void collectSidecarDates(SidecarLookup sidecars, String name, DateCollector dates)
      throws IOException {
    for (String sidecarName : Sidecars.listNames(name)) {
      byte[] sidecar =
          dates.accepts(Sidecars.getEvidence(sidecarName))
              ? sidecars.findSidecar(sidecarName)
              : null;
      if (sidecar != null) {
        parseLeniently(() -> Sidecars.collectDates(sidecarName, sidecar, dates));
      }
    }
  }

  private static void collectEmbeddedDates(MediaSource source, DateCollector dates)
      throws IOException {
    dates.addText(Evidence.ORIGINAL_TIME, JpegOriginalTime.findText(source));
    if (!dates.accepts(Evidence.ORIGINAL_TIME)) {
      return;
    }
    FileType type = MediaMetadata.detectType(source);
    switch (type) {
      case Mp4, QuickTime -> MovieDates.collectDates(source, dates);
      case Avi, Asf, Unknown -> VideoDates.collectDates(source, dates);
      default -> ImageDates.collectDates(MediaMetadata.readMetadata(source, type), dates);
    }
  }

  /** Runs {@code parser} until it meets damage; the dates found so far count. */
  private static void parseLeniently(Parser parser) {
    try {
      parser.parse();
    } catch (IOException | RuntimeException | StackOverflowError _) {
      // MediaSource retains a failure of the disk.
    }
  }
}
