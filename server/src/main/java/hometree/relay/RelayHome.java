package hometree.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.codec.MalformedDataException;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import hometree.store.DirectorySync;
import hometree.transport.address.Address;
import hometree.transport.address.RelayToken;
import hometree.transport.address.RelayUrl;
import hometree.transport.tls.DeviceKey;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * All that a relay stores: its key, and one empty file for each token, named by its fingerprint.
 * Commands may change it while the relay runs. Thread-safe.
 */
public final class RelayHome {
  private final Path tokenDirectory;
  private final DeviceKey key;

  /** Opens the directory {@code relay} of {@code home}, and creates it and the key if need be. */
  public RelayHome(Path home) throws IOException {
    Path directory = Files.createDirectories(home.resolve("relay"));
    Platform.detectPlatform().restrictToOwner(directory);
    tokenDirectory = Files.createDirectories(directory.resolve("tokens"));
    Path keyFile = directory.resolve("key");
    try (FileChannel lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      if (!Files.exists(keyFile)) {
        Path temporary = directory.resolve("key.tmp");
        Files.write(
            temporary, DeviceKey.generate().encode(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(temporary, keyFile, StandardCopyOption.ATOMIC_MOVE);
        DirectorySync.syncDirectory(directory);
        DirectorySync.syncDirectory(home);
      }
      key = DeviceKey.decode(Files.readAllBytes(keyFile));
    } catch (MalformedDataException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the relay's key %s is damaged: restore it, or delete it and give every household a new URL"
              .formatted(keyFile),
          e);
    }
  }

  /** Durably admits one more household, and returns its URL. */
  public RelayUrl createInvitation(Address address) throws IOException {
    RelayUrl url = new RelayUrl(address, key.getDeviceId(), RelayToken.generate());
    Files.createFile(tokenDirectory.resolve(url.token().computeFingerprint()));
    DirectorySync.syncDirectory(tokenDirectory);
    return url;
  }

  /** Durably revokes the token of a URL, or the one with a fingerprint. */
  public void revokeToken(String urlOrFingerprint) throws IOException {
    String text = urlOrFingerprint.strip().toLowerCase(Locale.ROOT);
    String fingerprint =
        text.matches("[0-9a-f]{32}") ? text : RelayUrl.parse(text).token().computeFingerprint();
    if (!Files.deleteIfExists(tokenDirectory.resolve(fingerprint))) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "%s has no token with the fingerprint %s: check --home, and see \"hometree relay tokens\""
              .formatted(tokenDirectory, fingerprint));
    }
    DirectorySync.syncDirectory(tokenDirectory);
  }

  /** Returns the file of each token. */
  public List<Path> listTokenFiles() throws IOException {
    try (Stream<Path> files = Files.list(tokenDirectory)) {
      return files.sorted().toList();
    }
  }

  DeviceKey getKey() {
    return key;
  }

  boolean hasToken(String fingerprint) {
    return Files.exists(tokenDirectory.resolve(fingerprint));
  }
}
