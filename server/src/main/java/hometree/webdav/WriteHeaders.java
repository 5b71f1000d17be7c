package hometree.webdav;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the headers of WebDAV writes, as clients really send them. */
final class WriteHeaders {
  private static final Pattern SECONDS = Pattern.compile("[0-9]{1,10}([.,][0-9]{0,30})?");
  private static final Pattern DESTINATION =
      Pattern.compile(
          "(?s)(?:(?i:https?)://[^/]*)?(?:/b/[^/]+)?(" + WebDavEndpoints.PREFIX + "/.*)");

  /** ownCloud's form, in hexadecimal. */
  private static final Pattern CHECKSUM =
      Pattern.compile("(?i)\\b(MD5|SHA1|SHA256):((?:\\p{XDigit}{2})+)");

  /** The form of RFC 9530, in Base64. */
  private static final Pattern DIGEST = Pattern.compile("(?i)\\b(sha-256|sha-512)=:([^:]*):");

  /** Fails at its end, and so before the commit, unless its bytes have the expected digest. */
  private static final class VerifiedBody extends DigestInputStream {
    private final byte[] expected;
    private boolean isVerified;

    VerifiedBody(InputStream body, String algorithm, byte[] expected) {
      super(body, createDigest(algorithm));
      this.expected = expected;
    }

    @Override
    public int read() throws IOException {
      return verifyAtEnd(super.read());
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      return verifyAtEnd(super.read(target, offset, length));
    }

    private int verifyAtEnd(int result) {
      if (result < 0 && !isVerified && !MessageDigest.isEqual(digest.digest(), expected)) {
        throw new HometreeException(
            ErrorCode.DIGEST_MISMATCH,
            "the received bytes do not have the stated %s digest; nothing was stored, so send the file again"
                .formatted(digest.getAlgorithm()));
      }
      isVerified |= result < 0;
      return result;
    }
  }

  private WriteHeaders() {}

  /** Returns {@code X-OC-Mtime} in milliseconds, or null if it is absent, invalid or zero. */
  static @Nullable Long parseMtime(@Nullable String header) {
    if (header == null || !SECONDS.matcher(header.strip()).matches()) {
      return null;
    }
    long millis = new BigDecimal(header.strip().replace(',', '.')).movePointRight(3).longValue();
    return millis == 0 ? null : millis;
  }

  /** Returns the names in {@code Destination}. Its host is ignored, since a proxy may change it. */
  static List<String> parseDestination(@Nullable String header) {
    Matcher match = DESTINATION.matcher(String.valueOf(header));
    List<String> names =
        match.matches() ? WebDavEndpoints.decodeSegments(match.group(1)) : List.of();
    if (names.isEmpty()
        || names.stream().anyMatch(name -> name.contains("/") || name.equals("."))) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "Destination is \"%s\"; expected the address of an entry below /dav/".formatted(header));
    }
    return names;
  }

  /** Returns {@code body}, checked against each digest in the request's headers. */
  static InputStream verifyChecksums(
      Function<String, @Nullable String> findHeader, InputStream body) {
    InputStream verified = body;
    Matcher checksum = CHECKSUM.matcher(String.valueOf(findHeader.apply("OC-Checksum")));
    if (checksum.find()) {
      verified =
          new VerifiedBody(verified, checksum.group(1), HexFormat.of().parseHex(checksum.group(2)));
    }
    String md5 = findHeader.apply("Content-MD5");
    if (md5 != null) {
      verified = new VerifiedBody(verified, "MD5", decodeBase64("Content-MD5", md5));
    }
    for (String name : List.of("Content-Digest", "Repr-Digest")) {
      Matcher digest = DIGEST.matcher(String.valueOf(findHeader.apply(name)));
      if (digest.find()) {
        verified = new VerifiedBody(verified, digest.group(1), decodeBase64(name, digest.group(2)));
      }
    }
    return verified;
  }

  private static byte[] decodeBase64(String header, String text) {
    try {
      return Base64.getDecoder().decode(text.strip());
    } catch (IllegalArgumentException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "%s has the digest \"%s\"; expected Base64".formatted(header, text));
    }
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm.toUpperCase(Locale.ROOT));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
