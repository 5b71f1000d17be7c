package hometree.platform.macos;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/** Sets this process's policy for evicted iCloud files through setiopolicy_np(3). */
@SuppressWarnings("restricted")
final class DatalessFiles {
  private static final String FUNCTION_NAME = "setiopolicy_np";
  private static final int IOPOL_TYPE_VFS_MATERIALIZE_DATALESS_FILES = 3;
  private static final int IOPOL_SCOPE_PROCESS = 0;
  private static final int IOPOL_MATERIALIZE_DATALESS_FILES_OFF = 1;

  private DatalessFiles() {}

  /** Makes a read of such a file fail without a download. */
  static void disableDownloads(SymbolLookup systemLibrary) {
    MethodHandle downcall =
        Linker.nativeLinker()
            .downcallHandle(
                systemLibrary.findOrThrow(FUNCTION_NAME),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    int result;
    try {
      result =
          (int)
              downcall.invokeExact(
                  IOPOL_TYPE_VFS_MATERIALIZE_DATALESS_FILES,
                  IOPOL_SCOPE_PROCESS,
                  IOPOL_MATERIALIZE_DATALESS_FILES_OFF);
    } catch (Throwable e) {
      throw new LinkageError("cannot call " + FUNCTION_NAME, e);
    }
    if (result != 0) {
      LoggerFactory.getLogger(DatalessFiles.class)
          .warn("{} returned {}: reads may download iCloud files", FUNCTION_NAME, result);
    }
  }
}
