package hometree.scan.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An immutable path relative to the root of a volume. It cannot name anything outside it. */
public final class VolumePath {
  public static final VolumePath ROOT = new VolumePath(null, FileName.of(""));

  /** Ends the walk up a cycle, which moves on two unsynced hosts can form. */
  public static final int MAX_DEPTH = 4096;

  private final @Nullable VolumePath parent;
  private final FileName name;
  private final int hash;

  private VolumePath(@Nullable VolumePath parent, FileName name) {
    this.parent = parent;
    this.name = name;
    this.hash = parent == null ? 0 : parent.hash * 1_000_003 + name.hashCode();
  }

  /** Parses names separated by "/"; the empty string is the root. */
  public static VolumePath parse(String text) {
    VolumePath path = ROOT;
    for (String name : text.split("/", -1)) {
      path = name.isEmpty() ? path : path.resolve(FileName.of(name));
    }
    return path;
  }

  /**
   * Returns the path of the child {@code childName}.
   *
   * @throws IllegalArgumentException unless {@link FileName#isValid}
   */
  public VolumePath resolve(FileName childName) {
    if (!childName.isValid()) {
      throw new IllegalArgumentException("invalid file name \"" + childName + "\"");
    }
    return new VolumePath(this, childName);
  }

  /** Returns the path that consists of {@code names} from {@code startIndex} on. */
  public static VolumePath ofSuffix(List<FileName> names, int startIndex) {
    VolumePath path = ROOT;
    for (FileName childName : names.subList(startIndex, names.size())) {
      path = path.resolve(childName);
    }
    return path;
  }

  public boolean isRoot() {
    return parent == null;
  }

  /** Returns the containing directory; the root is its own parent. */
  public VolumePath getParent() {
    return parent == null ? this : parent;
  }

  /** Returns the last name, which is empty for the root. */
  public FileName getName() {
    return name;
  }

  /** Returns the names from the root downward. */
  public List<FileName> getNames() {
    List<FileName> names = new ArrayList<>();
    for (VolumePath path = this; !path.isRoot(); path = path.getParent()) {
      names.add(path.name);
    }
    return names.reversed();
  }

  /** Returns {@code prefix} followed by "/" and each name. */
  public byte[] appendTo(byte[] prefix) {
    int end = prefix.length;
    for (VolumePath path = this; !path.isRoot(); path = path.getParent()) {
      end += 1 + path.name.bytes().length;
    }
    byte[] bytes = Arrays.copyOf(prefix, end);
    for (VolumePath path = this; !path.isRoot(); path = path.getParent()) {
      end -= path.name.bytes().length;
      System.arraycopy(path.name.bytes(), 0, bytes, end, path.name.bytes().length);
      bytes[--end] = '/';
    }
    return bytes;
  }

  /** Returns whether this path or an ancestor other than the root is in {@code directories}. */
  public boolean isWithinAny(Set<VolumePath> directories) {
    for (VolumePath path = this;
        !directories.isEmpty() && !path.isRoot();
        path = path.getParent()) {
      if (directories.contains(path)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other == this
        || (other instanceof VolumePath path
            && hash == path.hash
            && name.equals(path.name)
            && Objects.equals(parent, path.parent));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  /** Returns the names separated by "/", without a leading one. */
  @Override
  public String toString() {
    return getNames().stream().map(FileName::toString).collect(Collectors.joining("/"));
  }
}
