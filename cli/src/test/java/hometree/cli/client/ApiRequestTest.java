package hometree.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiRequestTest {
  @ParameterizedTest
  @CsvSource({
    "POST, /v1/volumes/exclude, 0",
    "POST, /v1/volumes/include, 0",
    "POST, /v1/volumes/settings, 0",
    "POST, /v1/backups/accept, 0",
    "PUT, /v1/backups, 0",
    "DELETE, /v1/backups, 0",
    "GET, /v1/backups, 60",
    "POST, /v1/edits, 60"
  })
  void onlyRequestsThatWaitForBulkWorkHaveNoReadTimeout(
      String method, String endpoint, long expectedSeconds) {
    assertThat(new ApiRequest(method, endpoint).getReadTimeout()).hasSeconds(expectedSeconds);
  }
}
