package hometree.harness.checker.history;

/** The {@code index}-th write of {@code device}. Its text is also the name of the write's mark. */
public record WriteId(int device, int index) {
  /** The default gives one write of every device the same hash code. */
  @Override
  public int hashCode() {
    return index * 32 + device;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WriteId id && id.device == device && id.index == index;
  }

  @Override
  public String toString() {
    return "d" + device + "-" + index;
  }
}
