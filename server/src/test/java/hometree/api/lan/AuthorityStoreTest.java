package hometree.api.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.api.TestDevice;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.RecordKey;
import hometree.node.ManualClockFixture;
import hometree.node.StateDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorityStoreTest extends ManualClockFixture {
  @AutoClose private final TestDevice device;
  private final StateDirectory directory;
  private final AuthorityStore authorities;

  AuthorityStoreTest(@TempDir Path home) {
    device = TestDevice.createHousehold(home, "nas");
    directory = device.node().getStateDirectory();
    authorities = new AuthorityStore(replica, directory);
  }

  @Test
  void authorityFromAnUnsetClockReplacesNoOther() throws Exception {
    String expected = SharedAuthorities.writeAuthority(replica, 0);
    now = Instant.EPOCH;
    SharedAuthorities.writeAuthority(replica, 1);

    assertThat(loadFingerprint()).isEqualTo(expected);
  }

  @Test
  void olderAuthorityDoesNotReplaceOneWithPairedClients() throws Exception {
    String expected = SharedAuthorities.writeAuthority(replica, 0);
    RecordKey useKey =
        RecordKey.ofHousehold(Fields.LAN_PREFIX + "used:" + Fields.AUTHORITY_PREFIX + expected);
    replica.write(transaction -> transaction.put(useKey, Body.ofText("")));
    now = now.minus(Duration.ofDays(1));
    SharedAuthorities.writeAuthority(replica, 1);

    assertThat(loadFingerprint()).isEqualTo(expected);
  }

  @Test
  void sharedAuthorityDoesNotReplaceTheDevicesOwn() throws Exception {
    String expected = loadFingerprint();
    SharedAuthorities.writeAuthority(replica, 0);

    assertThat(new AuthorityStore(replica, directory).loadAuthority(List.of()).getFingerprint())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "abc", "abc def", "\u0000 %"})
  void damagedFileIsReportedAndNotReplaced(String text) {
    directory.writeFile(AuthorityStore.FILE_NAME, text.getBytes(UTF_8));

    assertThatThrownBy(this::loadFingerprint).hasMessageContaining("--new-authority");
  }

  private String loadFingerprint() {
    return authorities.loadAuthority(List.of()).getFingerprint();
  }
}
