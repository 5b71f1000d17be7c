package hometree.api.lan;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.api.access.Visitors;
import hometree.api.lan.LanSettings.PairedClient;
import hometree.model.DeviceId;
import hometree.model.Sha256;
import java.util.HexFormat;

/**
 * The tokens with which a phone calls the members that did not pair it: {@code
 * member.DEVICE.CLIENT.SECRET}. Each is valid at one member, so a stolen member learns none that
 * another accepts.
 */
final class MemberTokens {
  private MemberTokens() {}

  /** Returns the token at {@code member} of {@code client}, which {@code pairingDevice} paired. */
  static String deriveToken(DeviceId pairingDevice, PairedClient client, DeviceId member) {
    String secret = computeDigest("member:" + member + ":" + client.credential().token());
    return Visitors.TOKEN_PREFIX + pairingDevice + "." + client.computeId() + "." + secret;
  }

  static String computeDigest(String text) {
    return HexFormat.of().formatHex(Sha256.computeDigest(text.getBytes(UTF_8)));
  }
}
