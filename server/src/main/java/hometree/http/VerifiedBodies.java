package hometree.http;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Adler32;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** Checks the body of an upload, or of one part of a form, against what its headers state. */
public final class VerifiedBodies {
  /** The length of a chunked body, from Apple's clients. */
  private static final String EXPECTED_LENGTH_HEADER = "X-Expected-Entity-Length";

  private static final String ADLER32 = "ADLER32";

  /** The JDK's names, by a header's name in upper case and without hyphens. */
  private static final Map<String, String> ALGORITHMS =
      Map.ofEntries(
          Map.entry("MD5", "MD5"),
          Map.entry("SHA", "SHA-1"),
          Map.entry("SHA1", "SHA-1"),
          Map.entry("SHA256", "SHA-256"),
          Map.entry("SHA512", "SHA-512"),
          Map.entry("SHA3256", "SHA3-256"),
          Map.entry("ADLER", ADLER32),
          Map.entry(ADLER32, ADLER32));

  /** ownCloud's {@code NAME:HEX}, {@code NAME=:BASE64:} of RFC 9530, or that of RFC 3230. */
  private static final Pattern DIGEST = Pattern.compile("([\\w-]+)(?:=:|=|:)([^\\s,:;]*)");

  private static final List<String> DIGEST_HEADERS =
      List.of("OC-Checksum", "Content-MD5", "Content-Digest", "Repr-Digest", "Digest");

  /**
   * Each of these leaves the bytes as they are, or is decoded by the server. Some clients state a
   * character set.
   */
  private static final Set<String> PLAIN_CODINGS =
      Set.of(
          "",
          "identity",
          "chunked",
          "binary",
          "8bit",
          "7bit",
          "utf-8",
          "utf8",
          "us-ascii",
          "iso-8859-1");

  private record Digest(String algorithm, ByteBuffer value) {}

  /** Runs a check at its end, and so before the commit. */
  private abstract static class CheckedBody extends InputStream {
    private final InputStream body;
    private long length;
    private boolean isChecked;

    CheckedBody(InputStream body) {
      this.body = body;
    }

    abstract void checkEnd(long length);

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return readNBytes(single, 0, 1) == 0 ? -1 : single[0] & 0xff;
    }

    @Override
    public int read(byte[] target, int offset, int maxCount) throws IOException {
      int count = body.read(target, offset, maxCount);
      if (count >= 0) {
        length += count;
      } else if (!isChecked) {
        checkEnd(length);
        isChecked = true;
      }
      return count;
    }
  }

  private VerifiedBodies() {}

  /** Returns {@code body}, which fails at its end unless it has each stated digest and length. */
  public static InputStream verifyBody(
      Function<String, @Nullable String> findHeader, InputStream body) {
    refuseCodings(findHeader);
    InputStream verified = body;
    for (String header : DIGEST_HEADERS) {
      for (Digest digest : parseDigests(header, findHeader.apply(header))) {
        verified = verifyDigest(verified, digest);
      }
    }
    long expectedLength = parseExpectedLength(findHeader);
    return expectedLength < 0 ? verified : verifyLength(verified, expectedLength);
  }

  /** Returns whether {@link #verifyBody} has something to check at the body's end. */
  public static boolean hasStatement(Function<String, @Nullable String> findHeader) {
    return parseExpectedLength(findHeader) >= 0
        || DIGEST_HEADERS.stream().anyMatch(header -> findHeader.apply(header) != null);
  }

  /** Throws {@code UNSUPPORTED_MEDIA} if the body's bytes are not those of the file. */
  public static void refuseCodings(Function<String, @Nullable String> findHeader) {
    for (String header :
        List.of("Content-Encoding", "Transfer-Encoding", "Content-Transfer-Encoding")) {
      String value = findHeader.apply(header);
      for (String coding : value == null ? new String[0] : value.split(",", -1)) {
        if (!PLAIN_CODINGS.contains(coding.strip().toLowerCase(Locale.ROOT))) {
          throw new HometreeException(
              ErrorCode.UNSUPPORTED_MEDIA,
              "%s \"%s\" is not decoded; send the file's own bytes".formatted(header, value));
        }
      }
    }
  }

  /** Returns the length that a chunked body is stated to have, or -1. */
  public static long parseExpectedLength(Function<String, @Nullable String> findHeader) {
    String value = findHeader.apply(EXPECTED_LENGTH_HEADER);
    if (value != null && !value.strip().matches("[0-9]{1,18}")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "%s is \"%s\"; expected a byte count".formatted(EXPECTED_LENGTH_HEADER, value));
    }
    return value == null ? -1 : Long.parseLong(value.strip());
  }

  private static List<Digest> parseDigests(String header, @Nullable String value) {
    List<Digest> digests = new ArrayList<>();
    // A client that cannot hash its source may send only the algorithm's name.
    if (value == null || value.isBlank() || value.strip().matches("[\\w-]+:")) {
      return digests;
    }
    Matcher match = DIGEST.matcher(header.equals("Content-MD5") ? "MD5=" + value.strip() : value);
    while (match.find()) {
      String name = match.group(1).toUpperCase(Locale.ROOT).replace("-", "");
      String algorithm = ALGORITHMS.get(name);
      if (algorithm != null) {
        boolean isHex = header.equals("OC-Checksum") || name.equals(ADLER32);
        digests.add(
            new Digest(
                algorithm, ByteBuffer.wrap(decodeValue(header, algorithm, match.group(2), isHex))));
      }
    }
    if (digests.isEmpty()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "%s is \"%s\", which cannot be checked; use SHA-256, SHA-1, MD5 or Adler-32"
              .formatted(header, value));
    }
    return digests;
  }

  private static byte[] decodeValue(String header, String algorithm, String text, boolean isHex) {
    try {
      if (isHex && algorithm.equals(ADLER32)) {
        // Clients omit its leading zeros.
        return encodeInt(Integer.parseUnsignedInt(text, 16));
      }
      return isHex ? HexFormat.of().parseHex(text) : Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "%s has the digest \"%s\"; expected %s"
              .formatted(header, text, isHex ? "hexadecimal digits" : "Base64"));
    }
  }

  private static InputStream verifyDigest(InputStream body, Digest expected) {
    InputStream hashed;
    Supplier<byte[]> finishDigest;
    if (expected.algorithm().equals(ADLER32)) {
      Adler32 checksum = new Adler32();
      hashed = new CheckedInputStream(body, checksum);
      finishDigest = () -> encodeInt((int) checksum.getValue());
    } else {
      MessageDigest digest = createDigest(expected.algorithm());
      hashed = new DigestInputStream(body, digest);
      finishDigest = digest::digest;
    }
    return new CheckedBody(hashed) {
      @Override
      void checkEnd(long length) {
        if (!ByteBuffer.wrap(finishDigest.get()).equals(expected.value())) {
          throw new HometreeException(
              ErrorCode.DIGEST_MISMATCH,
              "the received bytes do not have the stated %s digest; nothing was stored, so send the file again"
                  .formatted(expected.algorithm()));
        }
      }
    };
  }

  private static InputStream verifyLength(InputStream body, long expectedLength) {
    return new CheckedBody(body) {
      @Override
      void checkEnd(long length) {
        if (length != expectedLength) {
          throw new HometreeException(
              ErrorCode.INVALID_REQUEST,
              "the upload has %d bytes, but its %s is %d; nothing was stored"
                  .formatted(length, EXPECTED_LENGTH_HEADER, expectedLength));
        }
      }
    };
  }

  private static byte[] encodeInt(int value) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
