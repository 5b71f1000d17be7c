package hometree.runtime;

import java.lang.ref.Cleaner;

/** The one {@link Cleaner} of this process, because each has a thread. */
public final class ProcessCleaner {
  public static final Cleaner INSTANCE = Cleaner.create();

  private ProcessCleaner() {}
}
