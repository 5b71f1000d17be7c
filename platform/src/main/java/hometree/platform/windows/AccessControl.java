package hometree.platform.windows;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** Sets access control lists. */
public final class AccessControl {
  static final long CURRENT_PROCESS_TOKEN = -4;
  private static final int TOKEN_USER = 1;
  private static final int TOKEN_USER_BYTES = 128;
  private static final int SDDL_REVISION = 1;
  private static final int PROTECTED_DACL_INFORMATION = 0x80000004;

  private AccessControl() {}

  /** Gives only this process's user access to {@code path} and to what is created below it. */
  public static void restrictToUser(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long definition =
          Win32.allocateString(
              arena, "D:P(A;OICI;FA;;;" + readUserSid(arena, CURRENT_PROCESS_TOKEN) + ")");
      MemorySegment output = arena.allocate(JAVA_LONG);
      Win32.ConvertStringSecurityDescriptorToSecurityDescriptorW.invoke(
              definition, SDDL_REVISION, output.address(), 0)
          .requireTrue(path);
      long descriptor = output.get(JAVA_LONG, 0);
      Win32.Result result =
          Win32.SetFileSecurityW.invoke(
              Win32.allocateString(arena, path.toString()), PROTECTED_DACL_INFORMATION, descriptor);
      Win32.LocalFree.invoke(descriptor);
      result.requireTrue(path);
    }
  }

  static String readUserSid(Arena arena, long token) throws IOException {
    MemorySegment user = arena.allocate(TOKEN_USER_BYTES, Long.BYTES);
    MemorySegment output = arena.allocate(JAVA_LONG);
    Win32.GetTokenInformation.invoke(
            token, TOKEN_USER, user.address(), TOKEN_USER_BYTES, output.address())
        .requireTrue("the process token");
    Win32.ConvertSidToStringSidW.invoke(user.get(JAVA_LONG, 0), output.address())
        .requireTrue("the user's SID");
    String sid = Win32.readString(output.get(JAVA_LONG, 0));
    Win32.LocalFree.invoke(output.get(JAVA_LONG, 0));
    return sid;
  }
}
