package hometree.platform.fuse;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls into and out of libfuse 3. x86-64 and AArch64 pass integers and pointers in registers, so
 * one signature serves all functions that take only those.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class Libfuse {
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final FunctionDescriptor OPERATION_SIGNATURE =
      FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle TIMED_DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_DOUBLE));
  private static final int ARGUMENT_COUNT = 6;

  /** A member of {@code struct fuse_lowlevel_ops}. Arguments that it lacks are undefined. */
  interface Operation {
    void run(long request, long nodeId, long third, long fourth, long fifth);
  }

  private final SymbolLookup library;
  private final Map<String, MemorySegment> functions = new ConcurrentHashMap<>();

  Libfuse(Path libraryPath) {
    library = SymbolLookup.libraryLookup(libraryPath, Arena.global());
  }

  boolean hasFunction(String name) {
    return library.find(name).isPresent();
  }

  /** Returns the function's result, which the caller must narrow if it is an {@code int}. */
  long callFunction(String name, long... arguments) {
    MemorySegment function = functions.computeIfAbsent(name, library::findOrThrow);
    long[] all = Arrays.copyOf(arguments, ARGUMENT_COUNT);
    try {
      return (long) DOWNCALL.invokeExact(function, all[0], all[1], all[2], all[3], all[4], all[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
  }

  void replyWithAttributes(long request, long statAddress, double timeoutSeconds) {
    MemorySegment function = functions.computeIfAbsent("fuse_reply_attr", library::findOrThrow);
    try {
      TIMED_DOWNCALL.invokeExact(function, request, statAddress, timeoutSeconds);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call fuse_reply_attr", e);
    }
  }

  /** Returns a function pointer that is valid until the process ends. */
  static long createUpcall(Operation operation) {
    try {
      MethodHandle target =
          MethodHandles.lookup()
              .findVirtual(Operation.class, "run", OPERATION_SIGNATURE.toMethodType())
              .bindTo(operation);
      return Linker.nativeLinker()
          .upcallStub(target, OPERATION_SIGNATURE, Arena.global())
          .address();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Operation.run does not have the signature " + OPERATION_SIGNATURE, e);
    }
  }

  static String readString(long address) {
    return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  static ByteBuffer wrapMemory(long address, int byteCount) {
    return MemorySegment.ofAddress(address)
        .reinterpret(byteCount)
        .asByteBuffer()
        .order(ByteOrder.nativeOrder());
  }
}
