package hometree.platform;

/** The account on this machine that owns the client's end of a loopback connection. */
public record LocalAccount(long id, Kind kind) {
  /** That of a client that has closed its socket, or is on another machine. */
  public static final LocalAccount UNKNOWN = new LocalAccount(-1, Kind.OTHER);

  /** How the account relates to this process. */
  public enum Kind {
    /** That of this process, or the administrator. Both can read the state directory. */
    OWN,
    /** That of a system service, such as davfs2. */
    SERVICE,
    OTHER
  }
}
