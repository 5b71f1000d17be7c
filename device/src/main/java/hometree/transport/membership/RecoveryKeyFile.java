package hometree.transport.membership;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.transport.tls.DeviceKey;
import java.util.Base64;

/** The text of a recovery key: comment lines, and the key in Base64. White space is ignored. */
public final class RecoveryKeyFile {
  private static final int LINE_LENGTH = 64;

  private RecoveryKeyFile() {}

  public static String formatKey(DeviceKey key) {
    return """
    # hometree recovery key %s
    # It expels a stolen device. Keep it off the household's devices, on a USB stick or on paper.
    %s
    """
        .formatted(
            key.getDeviceId(),
            Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(key.encode()));
  }

  /** Throws {@code invalid_request} if {@code text} is damaged or no recovery key. */
  public static DeviceKey parseKey(String text) {
    try {
      return DeviceKey.decode(
          Base64.getDecoder().decode(text.replaceAll("#[^\\r\\n]*|[\\s\\u00a0\\ufeff]", "")));
    } catch (IllegalArgumentException | HometreeException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the text is not a complete recovery key: give the file that \"hometree recovery-key create\" wrote",
          e);
    }
  }
}
