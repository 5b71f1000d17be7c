package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Requests may name a folder or tag in another case than the stored one. */
class RequestSpellingTest extends PairedClientFixture {
  @Test
  void moveIntoAFolderKeepsTheStoredName() {
    owner.sendJson("PUT", "/v1/folders?path=/Trip", "{'rule':''}").requireJson();

    owner.sendJson("POST", "/v1/folders/move", "{'from':'/trip','into':'/Archive'}").requireJson();

    assertThat(getDetails("/Archive/Trip").path("name").asText()).isEqualTo("Trip");
  }

  @Test
  void baseRevisionOfATagIsCheckedInAnyCase() {
    sendEdit("'add_tags':['Tax']").requireJson();
    String revision = getDetails(STORY_FILE).at("/attribute_revisions/tag:Tax").asText();

    sendEdit("'remove_tags':['tax'],'base_revisions':{'tag:tax':null}")
        .assertProblem(409, "edit_conflict");
    sendEdit("'remove_tags':['tax'],'base_revisions':{'tag:tax':'%s'}".formatted(revision))
        .requireJson();
  }

  private TestClient.Reply sendEdit(String members) {
    return owner.sendJson(
        "POST", "/v1/edits", "{'edits':[{'id':'%s',%s}]}".formatted(getId(STORY_FILE), members));
  }
}
