package hometree.api.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;

/** Two authorities that version 0.3.0 generated, and replicated with their keys. */
public final class SharedAuthorities {
  private SharedAuthorities() {}

  /** Writes the authority {@code index} as that version did, and returns its fingerprint. */
  public static String writeAuthority(Replica replica, int index)
      throws IOException, GeneralSecurityException {
    try (InputStream input =
        requireNonNull(SharedAuthorities.class.getResourceAsStream("shared-authorities.txt"))) {
      String text = new String(input.readAllBytes(), UTF_8).lines().toList().get(index);
      String fingerprint = CertificateAuthority.parse(text).getFingerprint();
      RecordKey key = RecordKey.ofHousehold(Fields.AUTHORITY_PREFIX + fingerprint);
      replica.write(transaction -> transaction.put(key, Body.ofText(text)));
      return fingerprint;
    }
  }
}
