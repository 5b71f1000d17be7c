package hometree.platform.win32;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** Bypasses the legacy code pages, which lack most characters of file names. */
public final class UnicodeConsole {
  private static final int UTF_8_CODE_PAGE = 65_001;

  private UnicodeConsole() {}

  /** Makes the console, if there is one, decode output as UTF-8 until this process exits. */
  public static void enableUtf8Output() {
    long previousCodePage = Win32.GetConsoleOutputCP.invoke().value();
    Win32.SetConsoleOutputCP.invoke(UTF_8_CODE_PAGE);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> Win32.SetConsoleOutputCP.invoke(previousCodePage)));
  }

  /**
   * Returns the arguments after {@code mainClassName}. Those that java.exe passes to {@code main}
   * have been converted to the ANSI code page, and their wildcards expanded.
   */
  @SuppressWarnings("restricted")
  public static List<String> readArguments(String mainClassName) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      long vector =
          Win32.CommandLineToArgvW.invoke(Win32.GetCommandLineW.invoke().value(), count.address())
              .value();
      long[] addresses =
          MemorySegment.ofAddress(vector)
              .reinterpret((long) count.get(JAVA_INT, 0) * Long.BYTES)
              .toArray(JAVA_LONG);
      List<String> words = Arrays.stream(addresses).mapToObj(Win32::readString).toList();
      Win32.LocalFree.invoke(vector);
      return words.subList(words.indexOf(mainClassName) + 1, words.size());
    }
  }
}
