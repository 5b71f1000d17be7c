package hometree.api.access;

import org.jspecify.annotations.Nullable;

/** The phones that another member has paired. Their pages call this device across origins. */
public interface Visitors {
  String TOKEN_PREFIX = "member.";

  /** Returns the hosts under which the other members' pages can be open. */
  HostPolicy getOriginPolicy();

  /** Returns null unless this device accepts {@code token} now. */
  @Nullable Credential findCredential(String token);

  /** Returns whether {@code token} names a client that has been revoked. */
  boolean isRevoked(String token);

  /** Returns whether the client of this device whose page is at {@code browserPath} is revoked. */
  boolean isPageRevoked(String browserPath);
}
