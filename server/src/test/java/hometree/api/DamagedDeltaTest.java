package hometree.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

class DamagedDeltaTest extends PairedClientFixture {
  @Test
  void damagedBlockDoesNotReachThePage() throws IOException {
    // Unlike a name, the column of kinds is not covered by the hashes of the rows.
    clearColumn("extensionCodes");

    TestClient.Reply reply = owner.send("POST", "/v1/offline/delta", "{}");

    // Maintenance may have found the damage first, and have rebuilt the index.
    if (reply.getStatus() == 200) {
      InputStream input =
          new InflaterInputStream(new ByteArrayInputStream(reply.response().body()));
      assertThat(new String(input.readAllBytes(), ISO_8859_1)).contains("audio");
    } else {
      assertThat(reply.getText()).containsAnyOf("damaged_data", "recovering");
    }
  }

  @Test
  void damagedBlockDoesNotMakeAPathAbsent() {
    clearColumn("nameHashes");

    TestClient.Reply reply = owner.get("/v1/stat?path=" + STORY_FILE);

    assertThat(reply.getText()).containsAnyOf("damaged_data", "recovering", "\"revision\"");
  }

  private void clearColumn(String name) {
    Object columns = device.node().getTree().getBackgroundView().getColumns();
    ((ByteBuffer[]) readField(readField(columns, name), "pages"))[0].put(0, new byte[256]);
  }

  private static Object readField(Object owner, String name) {
    Field field =
        ReflectionSupport.findFields(
                owner.getClass(),
                each -> each.getName().equals(name),
                HierarchyTraversalMode.BOTTOM_UP)
            .getFirst();
    return ReflectionSupport.tryToReadFieldValue(field, owner).toOptional().orElseThrow();
  }
}
