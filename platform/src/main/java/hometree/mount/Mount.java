package hometree.mount;

import java.io.IOException;

/** A mounted tree. */
public interface Mount extends AutoCloseable {
  /** Returns false once another program has unmounted the directory. */
  boolean isMounted() throws IOException;

  /** Unmounts the directory. Files that stay open fail once this process has ended. */
  @Override
  void close();
}
