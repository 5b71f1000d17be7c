package hometree.scan.volume;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.scan.disk.FileUris;
import hometree.scan.status.IgnoreOptions;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Where this device finds a volume, and its local settings. */
public record Attachment(Id volume, Path root, IgnoreOptions options) {
  private static final int IGNORES_CLUTTER = 1;

  /** Set if credentials are treated unlike clutter. Version 0.1.0 had one flag for both. */
  private static final int OPTIONS_DIFFER = 2;

  public static List<Attachment> loadAll(KeyValueStore store) {
    List<Attachment> attachments = new ArrayList<>();
    store.scan(startKey().toByteArray(), (_, value) -> attachments.add(decodeValue(value)));
    return attachments;
  }

  static Attachment decodeValue(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new Attachment(
        reader.readId(),
        Path.of(URI.create(reader.readString())),
        decodeOptions(reader.readByte()));
  }

  /** Returns the names of the root in {@code value}, which another system may have written. */
  static List<String> decodeRootNames(byte[] value) {
    ByteReader reader = new ByteReader(value);
    reader.readId();
    return Stream.of(URI.create(reader.readString()).getPath().split("/"))
        .filter(name -> !name.isEmpty())
        .toList();
  }

  public Mutation encodeInsertion() {
    return new Mutation(startKey().writeId(volume).toByteArray(), encodeValue());
  }

  byte[] encodeValue() {
    ByteWriter value =
        new ByteWriter()
            .writeId(volume)
            .writeString(FileUris.encodePath(root))
            .writeByte(
                (options.includesClutter() ? 0 : IGNORES_CLUTTER)
                    | (options.includesClutter() == options.includesCredentials()
                        ? 0
                        : OPTIONS_DIFFER));
    return value.toByteArray();
  }

  public Mutation encodeDeletion() {
    return new Mutation(startKey().writeId(volume).toByteArray(), null);
  }

  private static ByteWriter startKey() {
    return LocalKey.ATTACHMENT.startKey();
  }

  private static IgnoreOptions decodeOptions(int flags) {
    boolean includesClutter = (flags & IGNORES_CLUTTER) == 0;
    return new IgnoreOptions(includesClutter, includesClutter == ((flags & OPTIONS_DIFFER) == 0));
  }
}
