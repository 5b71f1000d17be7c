package hometree.managed;

import java.util.List;

/** The caller's checks around a change. A {@link hometree.model.HometreeException} refuses it. */
public interface ChangeGuard {
  ChangeGuard NONE = new ChangeGuard() {};

  /** Runs immediately before the rename, after every wait for the disk. It must only read. */
  default void checkBefore(FileChange change) {}

  /** Runs once {@code change} is durable. A refusal undoes it. */
  default void checkAfter(FileChange change) {}

  /** Runs once all of {@code changes} have passed {@link #checkAfter}. A refusal undoes them. */
  default void confirmChanges(List<? extends FileChange> changes) {}
}
