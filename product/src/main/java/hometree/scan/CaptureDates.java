package hometree.scan;

import hometree.media.date.Sidecars;
import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides by name which files the {@link CaptureDatePass} handles. */
final class CaptureDates {
  private static final Set<String> MEDIA_EXTENSIONS =
      Stream.of(Kind.PHOTO, Kind.VIDEO)
          .flatMap(kind -> kind.getExtensions().stream())
          .collect(Collectors.toUnmodifiableSet());

  private CaptureDates() {}

  static boolean isMediaName(String name) {
    return MEDIA_EXTENSIONS.contains(Names.getExtension(name));
  }

  /** Returns whether the file {@code name} can hold its own capture date or another file's. */
  static boolean mayHoldDate(String name) {
    return isMediaName(name) || Sidecars.isSidecarName(name);
  }
}
