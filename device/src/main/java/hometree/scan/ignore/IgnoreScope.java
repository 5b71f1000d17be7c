package hometree.scan.ignore;

import static hometree.scan.status.IgnoreReason.APPLICATION_STATE;
import static hometree.scan.status.IgnoreReason.CLUTTER;
import static hometree.scan.status.IgnoreReason.HOMETREE;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.IgnoreFile.Verdict;
import hometree.scan.ignore.PendingRelaxations.Kind;
import hometree.scan.status.IgnoreReason;
import hometree.tree.column.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of one directory are left out. In order of precedence: hometree's own
 * files, excluded directories, the ignore files from the nearest upward, then the defaults.
 * Thread-safe.
 */
public final class IgnoreScope {
  /** The value of {@code DirtyPaths#getIgnoreFileVersion} before any of its files was read. */
  final int version;

  private final IgnoreRules rules;
  private final @Nullable IgnoreScope parent;
  private final DirectoryTraits traits;

  /** The folded names of the directory's absolute path. */
  private final List<String> names;

  private final ExclusionList.Matcher exclusions;
  private final boolean isStateDirectory;
  private final @Nullable IgnoreReason contentReason;
  private final @Nullable IgnoreFile file;

  /** Whether {@link #file} is no longer on the disk, so that its {@code !} lines have ended. */
  private final boolean isFileDeleted;

  /** Computed on first use, because it can take a system call for each signature name. */
  private volatile @Nullable Boolean isHome;

  /** Computed for the first file, which is then on the disk to be compared. */
  private volatile @Nullable Boolean isInMoveTarget;

  IgnoreScope(IgnoreRules rules, @Nullable IgnoreScope parent, DirectoryTraits traits)
      throws IOException {
    this.rules = rules;
    this.parent = parent;
    this.traits = traits;
    version = parent == null ? rules.getVersion() : parent.version;
    names = parent == null ? rules.rootNames : parent.resolveNames(traits.path().getName());
    exclusions =
        parent == null
            ? rules.exclusions.createMatcher(rules.sharedEntries)
            : parent.exclusions.enterDirectory(traits);
    isStateDirectory = applyTrait(Kind.STATE_DIRECTORY, traits.isStateDirectory());
    contentReason =
        rules.relaxations.applyRestriction(
            traits.path(),
            Kind.CONTENT_REASON,
            IgnoreReason.class,
            classifyContent(rules, traits, names));
    String storedText = rules.readIgnoreText(traits);
    isFileDeleted = storedText.isEmpty();
    String text =
        rules.relaxations.applyRestriction(
            traits.path(), Kind.IGNORE_FILE, String.class, isFileDeleted ? null : storedText);
    List<String> directoryNames = names;
    file =
        rules.parseIgnoreFile(
            traits.path(),
            Objects.requireNonNullElse(text, ""),
            () ->
                new LineCorrector(
                    directoryNames,
                    rules.listKnownPaths(traits.path()),
                    traits.isHome(),
                    traits::hasEntryAt));
  }

  List<String> listOwnPatterns() {
    return file == null ? List.of() : file.listPatterns();
  }

  /**
   * Returns why the entry {@code name} is left out, or null if it is indexed.
   *
   * @throws java.io.UncheckedIOException if a failed system call leaves that undecided
   */
  public @Nullable IgnoreReason findReason(
      FileName name, boolean isDirectory, boolean mayBeMountPoint) {
    VolumePath directory = traits.path();
    VolumeMount.Kind mountKind =
        mayBeMountPoint ? rules.findMountKind(directory.resolve(name)) : VolumeMount.Kind.LOCAL;
    if (isStateDirectory
        || mountKind == VolumeMount.Kind.HOMETREE
        || rules.isReserved(directory, name, isDirectory)
        || traits.holdsApiAddress(name)) {
      return HOMETREE;
    }
    if (isDirectory ? isExcluded(exclusions, directory.resolve(name)) : isInMoveTarget(name)) {
      return IgnoreReason.EXCLUDED;
    }
    return switch (matchIgnoreFiles(name, isDirectory)) {
      case IGNORED -> IgnoreReason.IGNORE_FILE;
      case INCLUDED -> null;
      case UNMATCHED ->
          mountKind == VolumeMount.Kind.FOREIGN
              ? IgnoreReason.FOREIGN_MOUNT
              : matchDefaults(name, isDirectory);
    };
  }

  /**
   * Returns whether an entry that has moved here from {@code former} is left out by what its own
   * and the higher directories contain.
   */
  boolean isIgnoredByContent(FileName name, boolean isDirectory, IgnoreScope former) {
    if (isStateDirectory || IgnoreRules.isMarkerDirectory(name) || traits.holdsApiAddress(name)) {
      return true;
    }
    Verdict verdict = matchIgnoreFiles(name, isDirectory);
    return verdict == Verdict.IGNORED
        || (verdict == Verdict.UNMATCHED
            && former.matchIgnoreFiles(name, isDirectory) != Verdict.INCLUDED
            && (contentReason != null
                || (rules.options.ignoresClass(APPLICATION_STATE)
                    && DefaultPatterns.HOME_ENTRIES.ignoresPath(
                        former.resolveNames(name), isDirectory)
                    && isHome())));
  }

  private boolean isExcluded(ExclusionList.Matcher matcher, VolumePath directory) {
    return matcher.isExcluded(directory, rules.relaxations)
        || matcher.mayReceiveTarget(directory, rules.relaxations, rules.isManaged.getAsBoolean());
  }

  /** Tests the ancestors of the file {@code name} again that were shared while they had none. */
  private boolean isInMoveTarget(FileName name) {
    Boolean result = isInMoveTarget;
    if (result == null) {
      List<VolumePath> undecided = new ArrayList<>();
      for (VolumePath path = traits.path();
          exclusions.hasTargets() && !path.isRoot();
          path = path.getParent()) {
        if (rules.relaxations.isUndecided(path)) {
          undecided.add(path);
        }
      }
      if (!undecided.isEmpty()
          && traits.fileSystem().tryReadStatus(traits.path().resolve(name)) == null) {
        return false;
      }
      result = undecided.stream().anyMatch(path -> isExcluded(exclusions.refreshLocations(), path));
      if (!result) {
        undecided.forEach(rules.relaxations::markDecided);
      }
      isInMoveTarget = result;
    }
    return result;
  }

  /** Returns whether the directory has the trait {@code kind}, or has just lost it. */
  private boolean applyTrait(Kind kind, boolean isPresent) {
    return rules.relaxations.applyRestriction(
            traits.path(), kind, Boolean.class, isPresent ? true : null)
        != null;
  }

  private Verdict matchIgnoreFiles(FileName name, boolean isDirectory) {
    for (IgnoreScope scope = this; scope != null; scope = scope.parent) {
      if (scope.file != null && (isDirectory || scope.file.mayMatchFile(name))) {
        List<String> path = resolveNames(name);
        Verdict verdict =
            scope.file.matchEntry(path.subList(scope.names.size(), path.size()), name, isDirectory);
        if (verdict == Verdict.IGNORED || (verdict == Verdict.INCLUDED && !scope.isFileDeleted)) {
          return verdict;
        }
      }
    }
    return Verdict.UNMATCHED;
  }

  private @Nullable IgnoreReason matchDefaults(FileName name, boolean isDirectory) {
    for (DefaultPatterns defaults : rules.defaults) {
      if ((isDirectory || defaults.patterns().mayMatchFile(name))
          && defaults.patterns().ignoresPath(resolveNames(name), isDirectory)) {
        return defaults.reason();
      }
    }
    return rules.options.ignoresClass(APPLICATION_STATE) && isApplicationState(name, isDirectory)
        ? APPLICATION_STATE
        : contentReason;
  }

  private boolean isApplicationState(FileName name, boolean isDirectory) {
    if (!isDirectory && !DefaultPatterns.HOME_ENTRIES.mayMatchFile(name)) {
      return false;
    }
    List<String> path = resolveNames(name);
    return DefaultPatterns.HOME_ENTRIES.ignoresPath(path, isDirectory)
        && (DefaultPatterns.isHiddenState(path, isDirectory) || isHome());
  }

  private boolean isHome() {
    Boolean result = isHome;
    if (result == null) {
      result = applyTrait(Kind.HOME, traits.isHome());
      isHome = result;
    }
    return result;
  }

  private List<String> resolveNames(FileName name) {
    List<String> path = new ArrayList<>(names.size() + 1);
    path.addAll(names);
    path.add(Names.foldText(name.toString()));
    return path;
  }

  /** Returns why the defaults leave out every entry of a directory, or null. */
  private static @Nullable IgnoreReason classifyContent(
      IgnoreRules rules, DirectoryTraits traits, List<String> names) {
    if (rules.options.ignoresClass(APPLICATION_STATE)
        && traits.holdsApplicationState(names.isEmpty() ? "" : names.getLast())) {
      return APPLICATION_STATE;
    }
    return rules.options.ignoresClass(CLUTTER) && traits.isCache() ? CLUTTER : null;
  }
}
