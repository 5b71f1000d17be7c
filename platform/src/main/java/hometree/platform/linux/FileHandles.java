package hometree.platform.linux;

import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;
import java.util.zip.CRC32C;

/** Reads the handles that {@code name_to_handle_at} returns. */
final class FileHandles {
  private static final int AT_HANDLE_FID = 0x200;
  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int OVL_FILEID_V1 = 0xf8;
  private static final int OVL_FH_FLAG_PATH_UPPER = 0x4;
  private static final int MAX_HANDLE_BYTES = 128;

  // A struct file_handle, which may hold a struct ovl_fh, then the mount ID and an empty path.
  private static final int TYPE_OFFSET = 4;
  private static final int HANDLE_OFFSET = 8;
  private static final int OVERLAY_FLAGS_OFFSET = 14;
  private static final int MOUNT_ID_OFFSET = HANDLE_OFFSET + MAX_HANDLE_BYTES;
  private static final int PATH_OFFSET = MOUNT_ID_OFFSET + Integer.BYTES;

  private FileHandles() {}

  /**
   * Returns whether {@code descriptor} has an overlay's handle, and that is of the upper layer.
   * Linux provides those from version 6.6 on.
   */
  static boolean namesUpperLayer(int descriptor) {
    try (NativeBuffer buffer = NativeBuffer.allocate(PATH_OFFSET + 1)) {
      return readHandle(descriptor, buffer.address() + PATH_OFFSET, AT_HANDLE_FID, buffer)
          && buffer.bytes().getInt(TYPE_OFFSET) == OVL_FILEID_V1
          && (buffer.bytes().get(OVERLAY_FLAGS_OFFSET) & OVL_FH_FLAG_PATH_UPPER) != 0;
    }
  }

  /**
   * Returns a hash of the handle, which includes the inode's generation, or 0 without one.
   *
   * @param nameAddress of a C string; an empty one means {@code parent} itself
   */
  static int hashHandle(long parent, long nameAddress) {
    try (NativeBuffer buffer = NativeBuffer.allocate(PATH_OFFSET)) {
      if (!readHandle(parent, nameAddress, 0, buffer)) {
        return 0;
      }
      byte[] handle = new byte[buffer.bytes().getInt(0)];
      buffer.bytes().get(HANDLE_OFFSET, handle);
      CRC32C hash = new CRC32C();
      hash.update(handle);
      return (int) hash.getValue();
    }
  }

  private static boolean readHandle(long parent, long nameAddress, int flags, NativeBuffer target) {
    target.bytes().putInt(0, MAX_HANDLE_BYTES);
    long address = target.address();
    return Syscall.NAME_TO_HANDLE_AT.invoke(
            parent, nameAddress, address, address + MOUNT_ID_OFFSET, flags | AT_EMPTY_PATH)
        == 0;
  }
}
