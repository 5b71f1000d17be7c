package hometree.api.lan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.node.ManualClockFixture;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuthorityStoreTest extends ManualClockFixture {
  private final AuthorityStore authorities = new AuthorityStore(replica);

  @Test
  void authorityFromAnUnsetClockReplacesNoOther() throws Exception {
    CertificateAuthority expected = addAuthority();
    now = Instant.EPOCH;
    addAuthority();

    assertThat(authorities.findAuthority()).isEqualTo(expected);
  }

  @Test
  void olderAuthorityDoesNotReplaceOneWithPairedClients() throws Exception {
    CertificateAuthority expected = addAuthority();
    authorities.markAsUsed();
    now = now.minus(Duration.ofDays(1));
    addAuthority();

    assertThat(authorities.findAuthority()).isEqualTo(expected);
    assertThat(authorities.replaceAuthority(List.of())).isEqualTo(authorities.findAuthority());
  }

  /** Writes an authority as a device does that knows no other. */
  private CertificateAuthority addAuthority() throws Exception {
    CertificateAuthority authority = CertificateAuthority.generate(List.of());
    RecordKey key = RecordKey.ofHousehold(Fields.AUTHORITY_PREFIX + authority.getFingerprint());
    replica.write(transaction -> transaction.put(key, Body.ofText(authority.text())));
    return authority;
  }
}
