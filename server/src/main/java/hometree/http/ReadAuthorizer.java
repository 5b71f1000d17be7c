package hometree.http;

import hometree.model.Id;
import hometree.tree.Entry;

/** Authorizes the version that a read has opened, which may be newer than the listed one. */
@FunctionalInterface
public interface ReadAuthorizer {
  /**
   * Throws with {@code NOT_FOUND} if the client may not read {@code contentVersion} of {@code
   * file}, or with {@code REPLICA_BEHIND} if that depends on a record that has not arrived.
   */
  void authorizeVersion(Entry file, Id contentVersion);
}
