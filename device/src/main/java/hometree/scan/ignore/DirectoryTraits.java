package hometree.scan.ignore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognises the purpose of a directory by its entries, so also in a backup under any name. A test
 * that a failed system call leaves undecided throws {@link UncheckedIOException}.
 *
 * @param candidateNames the {@link #SIGNATURE_NAMES} that the directory may have. A listing narrows
 *     them, so a crawl makes no further system call for an ordinary directory.
 */
public record DirectoryTraits(
    VolumeFileSystem fileSystem, VolumePath path, Set<FileName> candidateNames) {
  private static final String API_ADDRESS_PREFIX = "api";
  private static final int MAX_SIGNATURE_BYTES = 256;
  private static final FileName STATE_FORMAT_FILE = FileName.of("format");
  private static final FileName CACHE_TAG_FILE = FileName.of("CACHEDIR.TAG");
  private static final Pattern STATE_FORMAT = Pattern.compile("hometree state ");
  private static final Pattern CACHE_TAG =
      Pattern.compile("Signature: 8a477f597d28d172789f06886806bc55");
  private static final Pattern API_ADDRESS =
      Pattern.compile("\\{\\s*\"url\"\\s*:\\s*\"http[^\"]*\",\\s*\"token\"");

  /** Any two identify a state directory whose copy is incomplete or still being written. */
  private static final List<FileName> STATE_NAMES =
      parseNames("device.key,api-token,api-port,lan.p12,identity");

  private static final List<FileName> HOME_NAMES =
      parseNames(
          ".profile,.bashrc,.bash_profile,.bash_history,.zshrc,.zsh_history,.config,.local,.var,"
              + ".ssh,.gnupg,.mozilla,.CFUserTextEncoding,AppData,NTUSER.DAT");

  /** By a system directory's folded name: entries that distinguish it from a person's own. */
  private static final Map<String, List<FileName>> SYSTEM_NAMES =
      Map.of(
          "library",
          parseNames(
              "Application Support,Preferences,Keychains,Containers,Group Containers,Messages"),
          "etc",
          parseNames("passwd,fstab,hostname"),
          "lib",
          parseNames("dpkg,rpm,pacman"));

  /** Any two identify the profile of a program built on Mozilla, Chromium or Electron. */
  private static final List<FileName> PROFILE_NAMES =
      parseNames(
          "key3.db,key4.db,prefs.js,cookies.sqlite,Local State,Local Storage,Login Data,Cookies");

  /** The names whose presence can change what else is ignored in their directory. */
  public static final Set<FileName> SIGNATURE_NAMES =
      Stream.of(
              List.of(IgnoreFile.NAME, STATE_FORMAT_FILE, CACHE_TAG_FILE, FileName.of("api.json")),
              List.of(IgnoreRules.MARKER_DIRECTORY),
              STATE_NAMES,
              HOME_NAMES,
              PROFILE_NAMES,
              SYSTEM_NAMES.values().stream().flatMap(List::stream).toList())
          .flatMap(List::stream)
          .collect(toUnmodifiableSet());

  /** Opens a file for reading. */
  @FunctionalInterface
  public interface ContentOpener {
    InputStream openContent() throws IOException;
  }

  /**
   * Returns whether a file with this name and content is a state directory's signature or token.
   */
  public static boolean isStateFile(FileName name, ContentOpener opener) throws IOException {
    // A file system that ignores case finds the format file under any spelling.
    boolean isFormat = name.toString().equalsIgnoreCase(STATE_FORMAT_FILE.toString());
    if (!isFormat && !isApiAddressName(name)) {
      return false;
    }
    try (InputStream content = opener.openContent()) {
      String start = new String(content.readNBytes(MAX_SIGNATURE_BYTES), UTF_8);
      return (isFormat ? STATE_FORMAT : API_ADDRESS).matcher(start).lookingAt();
    }
  }

  /** As {@link #isHome}, for a directory that is known to have {@code names}. */
  static boolean isHomeListing(Set<FileName> names) {
    return HOME_NAMES.stream().anyMatch(names::contains);
  }

  /** As {@link #holdsApplicationState}, for a directory that is known to have {@code names}. */
  static boolean isApplicationListing(String foldedName, Set<FileName> names) {
    return PROFILE_NAMES.stream().filter(names::contains).count() > 1
        || SYSTEM_NAMES.getOrDefault(foldedName, List.of()).stream().anyMatch(names::contains);
  }

  boolean isStateDirectory() {
    return hasSignature(STATE_FORMAT_FILE, STATE_FORMAT) || countCandidates(STATE_NAMES) > 1;
  }

  /**
   * Recognises {@code api.json} and copies such as {@code api.json.~1~} or {@code api (1).json}.
   */
  boolean holdsApiAddress(FileName name) {
    return isApiAddressName(name) && startsWithSignature(name, API_ADDRESS);
  }

  private static boolean isApiAddressName(FileName name) {
    return name.bytes()[0] == API_ADDRESS_PREFIX.charAt(0)
        && name.toString().startsWith(API_ADDRESS_PREFIX)
        && name.toString().contains(".json");
  }

  /** Follows the Cache Directory Tagging Specification. */
  boolean isCache() {
    return hasSignature(CACHE_TAG_FILE, CACHE_TAG);
  }

  boolean hasMarkerDirectory() {
    return hasCandidate(IgnoreRules.MARKER_DIRECTORY);
  }

  boolean isHome() {
    return HOME_NAMES.stream().anyMatch(this::hasCandidate);
  }

  boolean holdsApplicationState(String foldedName) {
    return countCandidates(PROFILE_NAMES) > 1
        || countCandidates(SYSTEM_NAMES.getOrDefault(foldedName, List.of())) > 0;
  }

  /** Looks up a relative path from an ignore file, whose names the file system may refuse. */
  boolean hasEntryAt(String relativePath) {
    VolumePath target = path;
    for (String text : relativePath.split("/", -1)) {
      FileName name = FileName.of(text);
      if (!name.isValid()) {
        return false;
      }
      target = target.resolve(name);
    }
    try {
      return fileSystem.readStatus(target) != null;
    } catch (IOException _) {
      // hasEntry throws if a valid name fails too; otherwise the failure was due to relativePath.
      return hasEntry(IgnoreFile.NAME) && fileSystem.tryReadStatus(target) != null;
    }
  }

  private boolean hasEntry(FileName name) {
    try {
      return fileSystem.readStatus(path.resolve(name)) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the first {@code maxBytes} of the file {@code name}. */
  byte[] readFile(FileName name, int maxBytes) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(maxBytes);
    try (VolumeFileSystem.OpenFile file = fileSystem.openFile(path.resolve(name))) {
      return Arrays.copyOf(content.array(), file.readFully(content, 0));
    }
  }

  private long countCandidates(List<FileName> names) {
    return candidateNames.isEmpty() ? 0 : names.stream().filter(this::hasCandidate).count();
  }

  private boolean hasCandidate(FileName name) {
    return candidateNames.contains(name) && hasEntry(name);
  }

  private boolean hasSignature(FileName name, Pattern signature) {
    return candidateNames.contains(name) && startsWithSignature(name, signature);
  }

  private boolean startsWithSignature(FileName name, Pattern signature) {
    try {
      FileStatus status = fileSystem.readStatus(path.resolve(name));
      return status != null
          && status.type() == RecordType.FILE
          && !status.placeholder()
          && signature.matcher(new String(readFile(name, MAX_SIGNATURE_BYTES), UTF_8)).lookingAt();
    } catch (NoSuchFileException | AccessDeniedException _) {
      // No read can serve such a file either, and a state directory is also known by its names.
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<FileName> parseNames(String names) {
    return Stream.of(names.split(",", -1)).map(FileName::of).toList();
  }
}
