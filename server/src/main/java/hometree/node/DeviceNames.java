package hometree.node;

import hometree.index.Household;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Member;
import hometree.scan.volume.VolumeRegistrar;
import hometree.tree.column.Names;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;

/** Device names, which are directory names under {@code /Devices}. */
final class DeviceNames {
  private static final int MAX_NAME_BYTES = 64;

  private DeviceNames() {}

  /** Returns {@code name} in NFC without surrounding spaces, or throws if it is invalid. */
  static String normalizeName(String name) {
    String normalized = Normalizer.normalize(name, Normalizer.Form.NFC).strip();
    if (normalized.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES
        || !normalized.matches("(?!\\.{1,2}$)[^/\\p{Cc}\\p{Zl}\\p{Zp}]+")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "invalid device name: expected 1 to %d bytes without \"/\" or control characters, other than \".\" and \"..\""
              .formatted(MAX_NAME_BYTES));
    }
    return normalized;
  }

  /** Returns the members called {@code name}, retired or not, ignoring case and Unicode form. */
  static List<Member> findMembers(Household household, String name) {
    return household.members().values().stream()
        .filter(member -> isSameName(member.name(), name))
        .toList();
  }

  /** Throws if a portable volume has the path that a device called {@code name} would get. */
  static void requireNoPortableVolume(Household household, String name) {
    if (VolumeRegistrar.listActiveVolumes(household).values().stream()
        .anyMatch(volume -> volume.portable() && isSameName(name, volume.name()))) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          "a portable volume is already called \"%s\": use the same code with another --name"
              .formatted(name));
    }
  }

  static boolean isSameName(String normalizedName, String name) {
    return Names.foldText(normalizedName).equals(Names.foldText(name.strip()));
  }
}
