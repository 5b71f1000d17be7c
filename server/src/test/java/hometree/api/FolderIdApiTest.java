package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Writes that name a virtual folder by ID. */
class FolderIdApiTest extends PairedClientFixture {
  @Test
  void theIdOfADeletedFolderDoesNotNameItsReplacement() {
    String id = getId("/secret-gifts");
    owner.sendJson("DELETE", "/v1/folders?id=" + id, "").requireJson();
    owner.sendJson("PUT", "/v1/folders?path=/secret-gifts", "{}").requireJson();
    assertThat(owner.sendJson("DELETE", "/v1/folders?id=" + id, "").getText())
        .contains("not_found");
    assertThat(getId("/secret-gifts")).isNotEqualTo(id);
  }

  @Test
  void aRenameKeepsTheCurrentParent() {
    String id = getId("/Shared/Songs");
    owner
        .sendJson("POST", "/v1/folders/move", "{'from':'/Shared','into':'Old/Music'}")
        .requireJson();
    assertThat(owner.sendJson("PATCH", "/v1/folders?id=" + id, "{'name':'a/b'}").getText())
        .contains("invalid_path");
    owner.sendJson("PATCH", "/v1/folders?id=" + id, "{'name':'Tunes'}").requireJson();
    assertThat(getId("/Old/Music/Shared/Tunes")).isEqualTo(id);
  }

  @Test
  void aLinkIsAuthorizedByItsFolderId() {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    String body = "{'folder':'/Shared/Songs','folder_id':'%s','ids':['" + getId(STORY_FILE) + "']}";
    assertThat(
            tablet
                .sendJson("POST", "/v1/folders/unlink", body.formatted(getId("/secret-gifts")))
                .getText())
        .contains("not_found")
        .doesNotContain("secret");
    assertThat(
            tablet.sendJson("POST", "/v1/folders/link", body.formatted(getId("/Shared"))).getText())
        .contains("forbidden");
    tablet
        .sendJson("POST", "/v1/folders/link", body.formatted(getId("/Shared/Songs")))
        .requireJson();
    assertThat(getDetails(STORY_FILE).path("links").toString())
        .isEqualTo("[\"/Shared/Songs\",\"/secret-gifts\"]");
  }
}
