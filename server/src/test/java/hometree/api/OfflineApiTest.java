package hometree.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivery of a phone's queued edits. */
class OfflineApiTest extends PairedClientFixture {
  private static final String NOTE_EDIT = "'action':'annotate','set':{'note':'open'}";

  private UUID queueId = UUID.randomUUID();

  @Test
  void failedReadOfALimitedClientOmitsTheDiskPath() throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    // An invalid ignore file stops the reads of its directory, and keeps the entries.
    Files.write(disk.resolve("music/.hometreeignore"), new byte[300 << 10]);
    String song = "/v1/content?path=/Shared/Songs/song.mp3";
    assertThat(owner.get(song).getText()).contains("music");

    for (String request :
        List.of(
            song,
            song.replace("content", "thumbnail"),
            "/v1/archive?path=/Shared/Songs&skip_unavailable=true")) {
      assertThat(tablet.get(request).getText())
          .contains("cannot read /Shared/Songs/song.mp3")
          .doesNotContain("music");
    }
  }

  @Test
  void queuedFolderAndItsLinkFollowARenamedParent() {
    owner.sendJson("PUT", "/v1/folders?path=/Draft", "{'rule':''}").requireJson();
    String target =
        "'folder':'/Draft/Rome','seen_ancestor':{'id':'%s','path':'/Draft'}"
            .formatted(getId("/Draft"));
    owner.sendJson("POST", "/v1/folders/move", "{'from':'/Draft','to':'/Trips'}").requireJson();

    deliverEdit(owner, 1, "'action':'create_folder'," + target);
    deliverEdit(owner, 2, "'action':'link'," + target);

    assertThat(getId("/Trips/Rome/story.txt")).isEqualTo(getId(STORY_FILE));
    owner.get("/v1/stat?path=/Draft").assertProblem(404, "not_found");
  }

  @Test
  void queuedLinkFollowsTheRenameOfAQueuedFolder() {
    String creation =
        "{'delivery_id':'%s/1','action':'create_folder','folder':'/Draft/Trip'}".formatted(queueId);
    owner.sendJson("POST", "/v1/offline/edits", creation).requireJson();
    owner.sendJson("POST", "/v1/folders/move", "{'from':'/Draft/Trip','to':'/Rome'}").requireJson();

    deliverEdit(
        owner, 2, "'action':'link','folder':'/Draft/Trip','folder_delivery':'" + queueId + "/1'");

    assertThat(getId("/Rome/story.txt")).isEqualTo(getId(STORY_FILE));
  }

  @Test
  void queuedFolderIsCreatedBesideAGroupOfItsName() {
    owner
        .sendJson("PUT", "/v1/folders?path=/Audio", "{'rule':'ext:mp3','group_by':'ext'}")
        .requireJson();

    deliverEdit(owner, 1, "'action':'create_folder','folder':'/Audio/mp3'");
    deliverEdit(owner, 2, "'action':'link','folder':'/Audio/mp3'");

    assertThat(getId("/Audio/mp3/story.txt")).isEqualTo(getId(STORY_FILE));
  }

  @Test
  void queuedRemovalAppliesToAFolderThatWasDeletedMeanwhile() {
    String folderId = getId("/Shared/Songs");
    deliverEdit(owner, 1, "'action':'link','folder_id':'" + folderId + "'");
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();
    String removal = "'action':'unlink','folder_id':'" + folderId + "'";
    TestClient tablet = pairTablet("'folders':['" + VOLUME + "/family/kids']");
    sendDelivery(tablet, 2, getId(STORY_FILE), removal).assertProblem(404, "not_found");

    deliverEdit(owner, 2, removal);

    owner.get("/v1/list?path=/Shared/Songs").assertProblem(404, "not_found");
    device.node().getTree().getEditor().restoreFolder(Id.parse(folderId));
    assertThat(owner.get("/v1/list?path=/Shared/Songs").requireJson().findValuesAsText("name"))
        .containsExactly("song.mp3");
  }

  @Test
  void repeatedDeliveryChangesNothingEvenAfterARestart() {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    assertThat(deliverEdit(tablet, 1, "'action':'annotate','set':{'note':'offline'}")).isTrue();
    setNote(owner, STORY_FILE, "later").requireJson();
    restartDevice();
    assertThat(deliverEdit(tablet, 1, "'action':'annotate','set':{'note':'offline'}")).isFalse();
    assertNote("later");
  }

  @Test
  void queuedEditsSupersedeTheirBaseAndEachOtherButNoConcurrentEdit() {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    setNote(owner, STORY_FILE, "base").requireJson();
    String edit =
        "'action':'annotate','base_revisions':['"
            + getDetails(STORY_FILE).at("/attribute_revisions/note").asText()
            + "'],'set':{'note':'%s'}";
    deliverEdit(tablet, 1, edit.formatted("first"));
    setNote(owner, SECRET_FILE, "unrelated").requireJson();
    deliverEdit(tablet, 2, edit.formatted("second"));
    assertNote("second");

    setNote(owner, STORY_FILE, "concurrent").requireJson();
    deliverEdit(tablet, 3, edit.formatted("third"));
    deliverEdit(tablet, 4, edit.formatted("fourth"));
    assertNote("fourth", "concurrent");
    assertThat(owner.get("/v1/conflicts").requireJson().path("total_count").asInt()).isOne();
  }

  @Test
  void editSupersedesOnlyTheDeliveriesThatItNames() {
    String edit = "'action':'annotate','base_deliveries':[%s],'set':{'note':'%s'}";
    deliverEdit(owner, 1, edit.formatted("", "unseen"));
    deliverEdit(owner, 2, edit.formatted("", "draft"));
    assertNote("draft", "unseen");

    String base = "'" + queueId + "/2'";
    queueId = UUID.randomUUID();
    deliverEdit(owner, 1, edit.formatted(base, "corrected"));
    assertNote("corrected", "unseen");
  }

  @Test
  void deviceThatReceivedAnEditFromAPeerRecognizesItsDelivery(@TempDir Path directory) {
    String edit = "'action':'annotate','set':{'note':'offline'}";
    deliverEdit(owner, 1, edit);
    setNote(owner, STORY_FILE, "later").requireJson();
    try (TestDevice peer = device.enrolDevice(directory.resolve("peer"), "laptop")) {
      assertThat(deliverEdit(peer.getClient(), 1, edit)).isFalse();
    }
  }

  @Test
  void receiptOfTheReleasedVersionIsRecognized() {
    queueId = UUID.fromString("00000000-0000-0000-0000-000000000001");
    writeLegacyReceipt(new byte[] {2, 0});
    assertThat(deliverEdit(owner, 2, "'action':'annotate','set':{'note':'old'}")).isFalse();
    assertThat(deliverEdit(owner, 3, "'action':'annotate','set':{'note':'new'}")).isTrue();
    assertNote("new");
  }

  @Test
  void editFollowsAFileThatMovedToAnotherVolume(@TempDir Path directory) throws IOException {
    Path inbox = Files.createDirectory(directory.resolve("inbox"));
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Files.writeString(inbox.resolve("receipt.txt"), "receipt 4711");
    Files.writeString(inbox.resolve("other.txt"), "other");
    device.addVolume(inbox, "inbox");
    device.addVolume(archive, "archive");
    TestClient tablet = pairTablet("'folders':['/Devices/nas/inbox']");
    ObjectNode seen = (ObjectNode) getDetails("/Devices/nas/inbox/receipt.txt");
    String body =
        "{'delivery_id':'%s/1','action':'annotate','id':%s,'set':{'note':'paid'},'seen_entry':%s}"
            .formatted(queueId, seen.path("id"), seen.retain("path", "size", "modified"));
    Files.move(inbox.resolve("receipt.txt"), archive.resolve("receipt.txt"));
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();

    // A description could otherwise attach a limited client's link to any file.
    tablet.sendJson("POST", "/v1/offline/edits", body).assertProblem(404, "not_found");
    owner.sendJson("POST", "/v1/offline/edits", body).requireJson();
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    assertThat(getDetails("/Devices/nas/archive/receipt.txt").at("/attributes/note").asText())
        .isEqualTo("paid");
  }

  @Test
  void limitedClientEditsAFileThatOnlyItsOwnEditMovedOutOfItsFolder() {
    owner.sendJson("PUT", "/v1/folders?path=/Unpaid", "{'rule':'story -note:paid'}").requireJson();
    TestClient tablet = pairTablet("'folders':['/Unpaid']");
    String edit = "'action':'annotate','set':{'note':'%s'}";
    deliverEdit(tablet, 1, edit.formatted("paid"));
    deliverEdit(tablet, 2, edit.formatted("paid only half"));
    assertNote("paid only half");
    tablet.get("/v1/stat?id=" + getId(STORY_FILE)).assertProblem(404, "not_found");

    deliverEdit(tablet, 3, edit.formatted("open"));
    setNote(owner, STORY_FILE, "paid").requireJson();
    String body =
        "{'delivery_id':'%s/4','id':'%s',%s}"
            .formatted(queueId, getId(STORY_FILE), edit.formatted("open"));
    tablet.sendJson("POST", "/v1/offline/edits", body).assertProblem(404, "not_found");
  }

  @Test
  void queuedLinkFollowsARenamedFolder() {
    String folder = "'folder':'/Shared/Songs','folder_id':'" + getId("/Shared/Songs") + "'";
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    owner
        .sendJson("POST", "/v1/folders/move", "{'from':'/Shared/Songs','to':'/Music'}")
        .requireJson();
    deliverEdit(tablet, 1, "'action':'link'," + folder);
    assertThat(getDetails(STORY_FILE).path("links").toString()).contains("/Music");
    deliverEdit(tablet, 2, "'action':'unlink'," + folder);
    assertThat(getDetails(STORY_FILE).path("links").toString()).doesNotContain("/Music");
  }

  @Test
  void clientWithEqualFoldersCannotEditAFileThatAnotherMovedOut() {
    moveStoryOutOfScope();
    sendDelivery(pairClient("other", "'folders':['/Unpaid']"), 2, getId(STORY_FILE), NOTE_EDIT)
        .assertProblem(404, "not_found");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitedClientCannotRegainAFileThatChangedOutsideItsFolders(boolean changesContent)
      throws IOException {
    TestClient tablet = moveStoryOutOfScope();
    if (changesContent) {
      Files.writeString(disk.resolve("family/kids/story.txt"), "secret");
      owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    } else {
      setNote(owner, STORY_FILE, "paid, secret").requireJson();
    }
    sendDelivery(tablet, 2, getId(STORY_FILE), NOTE_EDIT).assertProblem(404, "not_found");
  }

  @Test
  void limitedClientContinuesItsEditsAfterARestart() {
    TestClient tablet = moveStoryOutOfScope();
    restartDevice();
    deliverEdit(tablet, 2, NOTE_EDIT);
    assertNote("open");
  }

  @Test
  void changeOfARuleEndsTheLease() {
    TestClient tablet = moveStoryOutOfScope();
    owner.sendJson("PUT", "/v1/folders?path=/Unpaid", "{'rule':'tag:approved'}").requireJson();
    sendDelivery(tablet, 2, getId(STORY_FILE), "'action':'annotate','add_tags':['approved']")
        .assertProblem(404, "not_found");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitedClientMovesADirectoryBetweenAlbumsUnlessItsSubtreeChanged(boolean changesSubtree)
      throws IOException {
    String directory = VOLUME + "/family/kids";
    owner.sendJson("PUT", "/v1/folders?path=/Kids/School", "{}").requireJson();
    linkFile(owner, "/Kids", directory).requireJson();
    TestClient tablet = pairTablet("'folders':['/Kids']");
    sendDelivery(tablet, 1, getId(directory), "'action':'unlink','folder':'/Kids'").requireJson();
    if (changesSubtree) {
      Files.writeString(disk.resolve("family/kids/art/secret.txt"), "secret");
      owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    }

    TestClient.Reply reply =
        sendDelivery(tablet, 2, getId(directory), "'action':'link','folder':'/Kids/School'");

    assertThat(reply.getStatus()).isEqualTo(changesSubtree ? 404 : 200);
    assertThat(tablet.get("/v1/stat?id=" + getId(STORY_FILE)).getStatus())
        .isEqualTo(reply.getStatus());
  }

  @Test
  void grantOfALinkedDirectoryCoversOnlyWhatItsAlbumLists() {
    owner.sendJson("PUT", "/v1/folders?path=/Album", "{}").requireJson();
    linkFile(owner, "/Album", VOLUME + "/family").requireJson();
    String hiddenId = getId(VOLUME + "/family/kids/art");
    owner
        .sendJson(
            "POST",
            "/v1/edits",
            "{'edits':[{'id':'%s','set':{'hidden':'true'}}]}".formatted(hiddenId))
        .requireJson();
    TestClient tablet = pairTablet("'folders':['/Album/family/kids']");
    restartDevice();

    assertThat(tablet.get("/v1/list?path=" + VOLUME + "/family/kids").getText())
        .contains("story.txt")
        .doesNotContain("art");
    tablet
        .get("/v1/content?id=" + getId(VOLUME + "/family/kids/art/cat.jpg"))
        .assertProblem(404, "not_found");
    assertThat(owner.get("/v1/lan").getText()).contains(VOLUME + "/family/kids");

    owner
        .sendJson(
            "POST",
            "/v1/folders/unlink",
            "{'folder':'/Album','ids':['%s']}".formatted(getId(VOLUME + "/family")))
        .requireJson();
    tablet.get("/v1/content?id=" + getId(STORY_FILE)).assertProblem(404, "not_found");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/Shared/Songs", "/Shared"})
  void limitedClientLinksIntoAFolderThatWasDeletedMeanwhile(String deletedPath) {
    String folder = "'folder':'/Shared/Songs','folder_id':'" + getId("/Shared/Songs") + "'";
    Id deletedId = Id.parse(getId(deletedPath));
    TestClient tablet = pairTablet("'folders':['" + VOLUME + "/family/kids','/Shared']");
    owner.send("DELETE", "/v1/folders?path=" + deletedPath, "").requireJson();

    deliverEdit(tablet, 1, "'action':'link'," + folder);

    owner.get("/v1/list?path=" + deletedPath).assertProblem(404, "not_found");
    device.node().getTree().getEditor().restoreFolder(deletedId);
    assertThat(owner.get("/v1/list?path=/Shared/Songs").requireJson().findValuesAsText("name"))
        .containsExactly("song.mp3", "story.txt");
  }

  @Test
  void limitedClientCannotLinkIntoADeletedFolderOutsideItsOwn() {
    String link = "'action':'link','folder_id':'" + getId("/Shared/Songs") + "'";
    TestClient tablet = pairTablet("'folders':['" + VOLUME + "/family/kids']");
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();

    sendDelivery(tablet, 1, getId(STORY_FILE), link).assertProblem(404, "not_found");
  }

  @Test
  void limitedClientCannotUndoTheDeletionThatWithdrewAnAlbum() {
    String link =
        "'action':'link','folder':'/Shared/Songs','folder_id':'" + getId("/Shared/Songs") + "'";
    String song = "/v1/content?id=" + getId(VOLUME + "/music/song.mp3");
    TestClient tablet = pairTablet("'folders':['" + VOLUME + "/family/kids','/Shared']");
    owner.send("DELETE", "/v1/folders?path=/Shared/Songs", "").requireJson();

    deliverEdit(tablet, 1, link);
    tablet.get(song).assertProblem(404, "not_found");

    // The same request of an unlimited client revives the album.
    deliverEdit(owner, 2, link);
    assertThat(tablet.get(song).getStatus()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"limited client", "queued by 0.2.0", "renamed volume"})
  void everyQueuedEditOfAMovedFileIsAccepted(String condition, @TempDir Path archive)
      throws IOException {
    device.addVolume(archive, "archive");
    TestClient client =
        condition.equals("limited client") ? pairTablet("'folders':['/Shared/Songs']") : owner;
    ObjectNode seen = (ObjectNode) getDetails(VOLUME + "/music/song.mp3");
    String id = seen.path("id").asText();
    String edit =
        condition.equals("queued by 0.2.0")
            ? NOTE_EDIT
            : NOTE_EDIT + ",'seen_entry':" + seen.retain("path", "size", "modified");
    Files.move(disk.resolve("music/song.mp3"), archive.resolve("song.mp3"));
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    if (condition.equals("renamed volume")) {
      device.addVolume(Files.move(disk, disk.resolveSibling("renamed")), "renamed");
    }
    if (condition.equals("queued by 0.2.0")) {
      // Neither the edit nor the tombstone describes the file, so a person attaches the note.
      sendDelivery(client, 1, id, edit).requireJson();
      JsonNode missing = owner.get("/v1/missing").requireJson().at("/entries/0");
      assertThat(missing.path("id").asText()).isEqualTo(id);
      assertThat(missing.path("values").findValuesAsText("value")).contains("open");
      return;
    }
    sendDelivery(client, 1, id, edit).requireJson();
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();
    assertThat(getDetails("/Devices/nas/archive/song.mp3").at("/attributes/note").asText())
        .isEqualTo("open");
  }

  /** The two deletions leave equal records, so accepting one edit would accept the other. */
  @ParameterizedTest
  @ValueSource(strings = {"family/kids/art/cat.jpg", "family/secret.txt"})
  void limitedClientsEditThatDescribesNoFileIsRefusedOnceTheFileHasGone(String name)
      throws IOException {
    TestClient tablet = pairTablet(CHILD_FOLDERS);
    String id = getId(VOLUME + "/" + name);
    Files.delete(disk.resolve(name));
    owner.sendJson("POST", "/v1/volumes/rescan", "{}").requireJson();

    sendDelivery(tablet, 1, id, NOTE_EDIT).assertProblem(404, "not_found");

    assertThat(owner.get("/v1/missing").getText()).doesNotContain(id);
  }

  @Test
  void editSupersedesWhatTheReleasedVersionAppliedOfItsQueue() {
    setNote(owner, STORY_FILE, "first").requireJson();
    Id revision = Id.parse(getDetails(STORY_FILE).at("/attribute_revisions/note").asText());
    writeLegacyReceipt(
        new ByteWriter()
            .writeVarint(1)
            .writeList(
                List.of(revision), (item, id) -> item.writeId(id).writeVarint(id.sequence() + 1))
            .toByteArray());
    deliverEdit(owner, 2, "'action':'annotate','set':{'note':'second'}");
    assertNote("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/Shared/Songs", "/Shared"})
  void queuedLinkKeepsAFolderThatWasDeletedMeanwhile(String deletedPath) {
    String folder = "'folder':'/Shared/Songs','folder_id':'" + getId("/Shared/Songs") + "'";
    owner.send("DELETE", "/v1/folders?path=" + deletedPath, "").requireJson();
    deliverEdit(owner, 1, "'action':'link'," + folder);
    assertThat(owner.get("/v1/list?path=/Shared/Songs").requireJson().findValuesAsText("name"))
        .containsExactly("song.mp3", "story.txt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkIntoAPlaceholderKeepsItsRuleOnlyIfTheClientHadNotSeenTheDeletion(
      boolean hasSeenDeletion) {
    String songs = "'action':'link','folder_id':'" + getId("/Shared/Songs") + "'";
    JsonNode seen = getDetails("/Shared");
    owner.send("DELETE", "/v1/folders?path=/Shared", "").requireJson();
    deliverEdit(owner, 1, songs);
    if (hasSeenDeletion) {
      seen = getDetails("/Shared");
    }

    deliverEdit(
        owner,
        2,
        "'action':'link','folder_id':%s,'folder_revisions':[%s]"
            .formatted(seen.path("id"), seen.at("/attribute_revisions/location")));

    assertThat(getDetails("/Shared").path("rule").asText())
        .isEqualTo(hasSeenDeletion ? "" : "name:secret*");
    assertThat(getDetails(STORY_FILE).path("links").toString()).contains("\"/Shared\"");
  }

  private void assertNote(String expected, String... expectedLosers) {
    JsonNode details = getDetails(STORY_FILE);
    assertThat(details.at("/attributes/note").asText()).isEqualTo(expected);
    assertThat(details.path("conflicts").findValuesAsText("value")).containsExactly(expectedLosers);
  }

  /** Returns whether the edit of the story was new to the device. */
  private boolean deliverEdit(TestClient client, int sequence, String members) {
    return !sendDelivery(client, sequence, getId(STORY_FILE), members)
        .requireJson()
        .path("duplicate")
        .asBoolean();
  }

  private TestClient.Reply sendDelivery(
      TestClient client, int sequence, String id, String members) {
    String body = "{'delivery_id':'%s/%d','id':'%s',%s}".formatted(queueId, sequence, id, members);
    return client.sendJson("POST", "/v1/offline/edits", body);
  }

  /** Returns a tablet whose first delivery has removed the story from its only folder. */
  private TestClient moveStoryOutOfScope() {
    owner.sendJson("PUT", "/v1/folders?path=/Unpaid", "{'rule':'story -note:paid'}").requireJson();
    TestClient tablet = pairTablet("'folders':['/Unpaid']");
    deliverEdit(tablet, 1, "'action':'annotate','set':{'note':'paid'}");
    return tablet;
  }

  /** Version 0.2.0 stored the last sequence and a list of ranges. */
  private void writeLegacyReceipt(byte[] value) {
    byte[] key =
        KeySpace.NODE.startKey().writeByte('q').writeString(queueId.toString()).toByteArray();
    device
        .node()
        .getReplica()
        .write(transaction -> {
          transaction.putLocal(new KeyValueStore.Mutation(key, value));
          return true;
        });
  }
}
