package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.RecordState;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client repeats the deliveries whose outcomes it has not stored. */
class RepeatedDeliveryTest extends PairedClientFixture {
  private final UUID queueId = UUID.randomUUID();

  @Test
  void refusedDeliveryIsNoDuplicateOfALaterOne() {
    String link = "'action':'link','folder':'/Later','id':'%s'".formatted(getId(STORY_FILE));
    sendDelivery(1, link).assertProblem(404, "not_found");
    deliverNote(2).requireJson();

    sendDelivery(1, link).assertProblem(404, "not_found");
    owner.sendJson("PUT", "/v1/folders?path=/Later", "{'rule':''}").requireJson();
    sendDelivery(1, link).requireJson();

    assertThat(getId("/Later/story.txt")).isEqualTo(getId(STORY_FILE));
  }

  @Test
  void refusedDeliveryDoesNotUndoALaterOneWhenItIsRepeated() {
    owner.sendJson("PUT", "/v1/folders?path=/Trip", "{'rule':''}").requireJson();
    String members = "'folder':'/Trip','id':'%s'".formatted(getId(STORY_FILE));
    sendDelivery(1, "'action':'unlink'," + members).assertProblem(404, "not_found");
    sendDelivery(2, "'action':'link'," + members).requireJson();

    sendDelivery(1, "'action':'unlink'," + members).assertProblem(400, "invalid_request");

    assertThat(getId("/Trip/story.txt")).isEqualTo(getId(STORY_FILE));
  }

  @Test
  void delayedDeliveryDoesNotReplaceTheNoteOfALaterOne() {
    deliverNote(2).requireJson();

    deliverNote(1).assertProblem(400, "invalid_request");

    var details = owner.get("/v1/stat?id=" + getId(STORY_FILE)).requireJson();
    assertThat(details.path("attributes").path("note").asText()).isEqualTo("2");
  }

  @Test
  void deliveryIsADuplicateAfterItsReceiptHasLeftTheHistory() {
    for (int sequence = 1; sequence <= RecordState.MAX_EDITED_HISTORY + 2; sequence++) {
      deliverNote(sequence).requireJson();
    }

    assertThat(deliverNote(1).requireJson().path("duplicate").asBoolean()).isTrue();
  }

  @Test
  void creationOfAnExistingFolderIsNotRepeatedAfterARename() {
    owner.sendJson("PUT", "/v1/folders?path=/Trip", "{'rule':''}").requireJson();
    sendDelivery(1, "'action':'create_folder','folder':'/Trip'").requireJson();
    owner.sendJson("POST", "/v1/folders/move", "{'from':'/Trip','to':'/Italy'}").requireJson();

    sendDelivery(1, "'action':'create_folder','folder':'/Trip'").requireJson();

    owner.get("/v1/stat?path=/Trip").assertProblem(404, "not_found");
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "other, 0, 1", "1, 1, 1"})
  void editReplacesOnlyTheDuplicateOfItsLostBase(String value, int shiftMillis, int conflictCount) {
    deliverNote(1).requireJson();
    String timestamp =
        getDetails(STORY_FILE)
            .path("history")
            .valueStream()
            .filter(revision -> revision.path("field").asText().equals("note"))
            .findAny()
            .orElseThrow()
            .path("timestamp")
            .asText();

    sendDelivery(
            2,
            """
            'action':'annotate','id':'%s','set':{'note':'2'},'base_deliveries':[],
            'base_revisions':['00000000000000aa-1'],'base_values':[
            {'revision':'00000000000000aa-1','field':'note','value':'%s','millis':%d}]\
            """
                .formatted(
                    getId(STORY_FILE),
                    value,
                    Instant.parse(timestamp).toEpochMilli() + shiftMillis))
        .requireJson();

    assertThat(getDetails(STORY_FILE).path("conflicts")).hasSize(conflictCount);
  }

  /** The two folders stand for the duplicates of one new album. */
  @Test
  void linkOutranksItsBaseInAnotherFolderAlthoughTheClockWentBack() {
    String link = "'action':'link','id':'%s','folder':'%s','edited_at':'%s','base_deliveries':[%s]";
    String id = getId(STORY_FILE);
    owner.sendJson("PUT", "/v1/folders?path=/First", "{'rule':''}").requireJson();
    owner.sendJson("PUT", "/v1/folders?path=/Second", "{'rule':''}").requireJson();
    sendDelivery(1, link.formatted(id, "/First", "2030-01-02T00:00:00Z", "")).requireJson();

    sendDelivery(2, link.formatted(id, "/Second", "2030-01-01T00:00:00Z", "'" + queueId + "/1'"))
        .requireJson();

    assertThat(getDetails(STORY_FILE).path("history").findValuesAsText("timestamp"))
        .contains("2030-01-02T00:00:00.001Z");
  }

  private TestClient.Reply deliverNote(int sequence) {
    return sendDelivery(
        sequence,
        "'action':'annotate','id':'%s','set':{'note':'%d'}".formatted(getId(STORY_FILE), sequence));
  }

  private TestClient.Reply sendDelivery(int sequence, String members) {
    return owner.sendJson(
        "POST",
        "/v1/offline/edits",
        "{'delivery_id':'%s/%d',%s}".formatted(queueId, sequence, members));
  }
}
