package hometree.scan.disk;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.DiskMonitor;
import hometree.runtime.DiskQueue;
import hometree.runtime.DiskQueue.DiskTimeoutException;
import hometree.scan.disk.MarkerDirectories.ContentWriter;
import hometree.scan.disk.VolumeFileSystem.OpenDirectory;
import hometree.scan.disk.VolumeFileSystem.OpenFile;
import hometree.scan.disk.VolumeFileSystem.Watcher;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes every call of a {@link VolumeFileSystem}, and of the handles that it returns, through a
 * {@link DiskQueue}. It is a dynamic proxy, so that no method that the interface gains can bypass
 * the queue.
 */
public final class MonitoredFileSystem implements InvocationHandler {
  private final Object target;
  private final DiskQueue queue;
  private final boolean hasTimeouts;

  private MonitoredFileSystem(Object target, DiskQueue queue, boolean hasTimeouts) {
    this.target = target;
    this.queue = queue;
    this.hasTimeouts = hasTimeouts;
  }

  /**
   * Returns the view for the volume's own threads, whose calls are timed and last as long as the
   * disk takes. A scanner thus never takes a timeout for an absent file, and never continues while
   * one of its writes is outstanding.
   */
  public static VolumeFileSystem wrapForScanner(VolumeFileSystem target, DiskQueue queue) {
    return new MonitoredFileSystem(target, queue, false)
        .createProxy(VolumeFileSystem.class, target);
  }

  /**
   * Returns the view for all other threads. A call that times out throws {@link
   * DiskTimeoutException}, or {@code OWNER_UNREACHABLE} if its method declares no exception.
   */
  public static VolumeFileSystem wrapWithTimeouts(VolumeFileSystem target, DiskQueue queue) {
    return new MonitoredFileSystem(target, queue, true).createProxy(VolumeFileSystem.class, target);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // This implements equals.
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws IOException {
    Object[] values = arguments == null ? new Object[0] : arguments;
    return switch (method.getName()) {
      case "equals" -> proxy == values[0];
      case "hashCode", "toString", "isOpen", "mayHideWrites", "getMetadataFiles" ->
          wrapResult(invokeTarget(method, values));
      default ->
          wrapResult(
              hasTimeouts && !queue.isInTask()
                  ? invokeWithTimeout(method, values)
                  : invokeTimed(method, values));
    };
  }

  @SuppressWarnings("NullAway") // It ignores the nullness of type arguments.
  private @Nullable Object invokeWithTimeout(Method method, Object[] arguments) throws IOException {
    if (method.getName().equals("close")) {
      queue.closeResource((AutoCloseable) target);
      return null;
    }
    DiskQueue.Task<@Nullable Object> task = () -> invokeTimed(method, arguments);
    try {
      if (arguments.length > 0 && arguments[0] instanceof ByteBuffer callerBuffer) {
        // A read that has timed out must not write to a buffer that its caller has reused.
        ByteBuffer taskBuffer = ByteBuffer.allocate(callerBuffer.remaining());
        arguments[0] = taskBuffer;
        Object byteCount = queue.runTask(task);
        callerBuffer.put(taskBuffer.flip());
        return byteCount;
      }
      return queue.runTask(task);
    } catch (DiskTimeoutException e) {
      if (method.getExceptionTypes().length > 0) {
        throw e;
      }
      return switch (method.getName()) {
        case "tryReadStatus" -> null;
        case "listAlternativeRoots" -> List.of();
        default ->
            throw new HometreeException(
                ErrorCode.OWNER_UNREACHABLE, String.valueOf(e.getMessage()), e);
      };
    }
  }

  @SuppressWarnings("unchecked") // The visitor receives the arguments of its wrapper.
  private @Nullable Object invokeTimed(Method method, Object[] arguments) throws IOException {
    try (DiskMonitor.Call call = queue.getMonitor().startCall()) {
      if (method.getName().equals("listDirectory")) {
        BiConsumer<FileName, FileStatus> visitor = (BiConsumer<FileName, FileStatus>) arguments[1];
        BiConsumer<FileName, FileStatus> untimedVisitor =
            (name, status) -> call.runUntimed(() -> visitor.accept(name, status));
        arguments[1] = untimedVisitor;
      } else if (arguments.length > 1 && arguments[1] instanceof ContentWriter writer) {
        ContentWriter untimedWriter =
            output -> call.runUntimed(() -> writer.writeTo(wrapOutput(output)));
        arguments[1] = untimedWriter;
      }
      return invokeTarget(method, arguments);
    }
  }

  private @Nullable Object invokeTarget(Method method, Object[] arguments) throws IOException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException | IllegalAccessException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw new IllegalStateException("cannot invoke " + method, e);
      }
    }
  }

  private @Nullable Object wrapResult(@Nullable Object result) {
    return switch (result) {
      case OpenFile file -> createProxy(OpenFile.class, file);
      case OpenDirectory directory -> createProxy(OpenDirectory.class, directory);
      case MetadataFiles files -> createProxy(MetadataFiles.class, files);
      case InputStream input ->
          Channels.newInputStream(
              createProxy(ReadableByteChannel.class, Channels.newChannel(input)));
      case Watcher watcher -> createProxy(Watcher.class, watcher);
      case VolumeFileSystem fileSystem -> createProxy(VolumeFileSystem.class, fileSystem);
      case List<?> list -> list.stream().map(this::wrapResult).toList();
      case null, default -> result;
    };
  }

  private OutputStream wrapOutput(OutputStream output) {
    return Channels.newOutputStream(
        createProxy(WritableByteChannel.class, Channels.newChannel(output)));
  }

  private <T> T createProxy(Class<T> type, T handle) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            new MonitoredFileSystem(handle, queue, hasTimeouts)));
  }
}
