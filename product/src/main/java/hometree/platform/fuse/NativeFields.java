package hometree.platform.fuse;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Method;
import org.cryptomator.jfuse.api.FuseConfig;
import org.cryptomator.jfuse.api.Stat;

/**
 * Writes the struct fields for which jfuse has no setter, through the memory segment that each of
 * its records wraps. The offsets are equal on x86-64 and AArch64 Linux, the supported platforms.
 */
final class NativeFields {
  private static final long ST_INO_OFFSET = 8;
  private static final long ST_BLOCKS_OFFSET = 64;
  private static final long USE_INO_OFFSET = 64;
  private static final long DIRECT_IO_OFFSET = 72;

  private static final ClassValue<Method> SEGMENT_ACCESSORS =
      new ClassValue<>() {
        @Override
        protected Method computeValue(Class<?> recordClass) {
          Method accessor = recordClass.getRecordComponents()[0].getAccessor();
          accessor.setAccessible(true);
          return accessor;
        }
      };

  private NativeFields() {}

  static void setInodeNumber(Stat stat, long inodeNumber) {
    getSegment(stat).set(ValueLayout.JAVA_LONG, ST_INO_OFFSET, inodeNumber);
  }

  static void setBlockCount(Stat stat, long blockCount) {
    getSegment(stat).set(ValueLayout.JAVA_LONG, ST_BLOCKS_OFFSET, blockCount);
  }

  static void enableInodeNumbers(FuseConfig config) {
    getSegment(config).set(ValueLayout.JAVA_INT, USE_INO_OFFSET, 1);
  }

  static void enableDirectIo(FuseConfig config) {
    getSegment(config).set(ValueLayout.JAVA_INT, DIRECT_IO_OFFSET, 1);
  }

  private static MemorySegment getSegment(Object struct) {
    try {
      return (MemorySegment) SEGMENT_ACCESSORS.get(struct.getClass()).invoke(struct);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(struct.getClass() + " no longer wraps a memory segment", e);
    }
  }
}
