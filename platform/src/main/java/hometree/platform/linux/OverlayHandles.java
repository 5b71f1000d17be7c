package hometree.platform.linux;

import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.Syscall;

/** Reads the file handles of overlayfs, which Linux provides from version 6.6 on. */
final class OverlayHandles {
  /** AT_HANDLE_FID and AT_EMPTY_PATH. */
  private static final int FLAGS = 0x200 | 0x1000;

  private static final int OVL_FILEID_V1 = 0xf8;
  private static final int OVL_FH_FLAG_PATH_UPPER = 0x4;
  private static final int MAX_HANDLE_BYTES = 128;

  // A struct file_handle that holds a struct ovl_fh, then the mount ID and an empty path.
  private static final int TYPE_OFFSET = 4;
  private static final int OVERLAY_FLAGS_OFFSET = 14;
  private static final int MOUNT_ID_OFFSET = 8 + MAX_HANDLE_BYTES;
  private static final int PATH_OFFSET = MOUNT_ID_OFFSET + Integer.BYTES;

  private OverlayHandles() {}

  /** Returns whether {@code descriptor} has an overlay's handle, and that is of the upper layer. */
  static boolean namesUpperLayer(int descriptor) {
    try (NativeBuffer buffer = NativeBuffer.allocate(PATH_OFFSET + 1)) {
      buffer.bytes().putInt(0, MAX_HANDLE_BYTES);
      long address = buffer.address();
      long result =
          Syscall.NAME_TO_HANDLE_AT.invoke(
              descriptor, address + PATH_OFFSET, address, address + MOUNT_ID_OFFSET, FLAGS);
      return result == 0
          && buffer.bytes().getInt(TYPE_OFFSET) == OVL_FILEID_V1
          && (buffer.bytes().get(OVERLAY_FLAGS_OFFSET) & OVL_FH_FLAG_PATH_UPPER) != 0;
    }
  }
}
