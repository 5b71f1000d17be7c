package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.InflaterInputStream;

/** The uncompressed responses of a device to the requests of a {@link PageProcess}. */
final class DeltaResponses {
  private DeltaResponses() {}

  static byte[] encodeEarlyRows(PartIndex index, String request) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      new EarlyRows(index.view.getState()).writeNewBlocks(output, parseRequest(request));
      return inflateResponse(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DeltaRequest parseRequest(String request) {
    return DeltaRequest.parseJson(Json.parseObject(request.getBytes(UTF_8), "the request"));
  }

  private static byte[] inflateResponse(ByteArrayOutputStream output) throws IOException {
    return new InflaterInputStream(new ByteArrayInputStream(output.toByteArray())).readAllBytes();
  }

  static byte[] encodeDelta(PartIndex index, String request, boolean isScoped) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      new DeltaWriter(index, parseRequest(request))
          .writeDelta(output, json -> json.writeBooleanField("scoped", isScoped));
      return inflateResponse(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
