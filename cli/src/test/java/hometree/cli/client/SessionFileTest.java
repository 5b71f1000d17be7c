package hometree.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.model.VersionVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionFileTest {
  private static final int HOUSEHOLD_TAG = 7;
  private static final String INITIAL_TOKEN = encodeToken(HOUSEHOLD_TAG, new Id(1, 1));

  private SessionFile file;

  @BeforeEach
  void storeInitialToken(@TempDir Path directory) throws IOException {
    file = new SessionFile(directory, directory.resolve("home"));
    file.writeToken(null, INITIAL_TOKEN);
  }

  @Test
  void overlappingCommandsLeaveATokenThatCoversBoth() throws IOException {
    file.writeToken(INITIAL_TOKEN, encodeToken(HOUSEHOLD_TAG, new Id(1, 9)));
    file.writeToken(INITIAL_TOKEN, encodeToken(HOUSEHOLD_TAG, new Id(1, 2), new Id(2, 1)));

    assertThat(file.readToken()).isEqualTo(encodeToken(HOUSEHOLD_TAG, new Id(1, 9), new Id(2, 1)));
  }

  @Test
  void consecutiveCommandsDoNotAccumulateStreams() throws IOException {
    String token = encodeToken(HOUSEHOLD_TAG, new Id(2, 1));
    file.writeToken(INITIAL_TOKEN, token);

    assertThat(file.readToken()).isEqualTo(token);
  }

  @Test
  void commandOfAReplacedHouseholdKeepsTheNewToken() throws IOException {
    String token = encodeToken(HOUSEHOLD_TAG + 1, new Id(2, 1));
    file.deleteToken();
    file.writeToken(null, token);
    file.writeToken(INITIAL_TOKEN, INITIAL_TOKEN);

    assertThat(file.readToken()).isEqualTo(token);
  }

  @Test
  void containerStoresTheTokenOutsideItsStateVolume() throws IOException {
    assertThat(Files.readString(Path.of("../packaging/Containerfile")))
        .containsPattern("(?m)^ENV .*HOMETREE_HOME=/state/")
        .containsPattern("(?m)^ENV .*XDG_STATE_HOME=/(?!state\\b)");
  }

  private static String encodeToken(int householdTag, Id... entries) {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(1)
            .writeInt(householdTag)
            .writeVector(VersionVector.of(List.of(entries)));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toChecksummedArray());
  }
}
