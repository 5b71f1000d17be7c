package hometree.harness.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.HttpListener;
import hometree.platform.Platform;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.handler.ErrorHandler;

/** What {@link WindowsIT} runs as a Windows process. */
final class WindowsProbe {
  static final int CONNECTIONS_PER_LISTENER = 4;

  private WindowsProbe() {}

  public static void main(String[] arguments) throws IOException {
    System.out.print(
        switch (arguments[0]) {
          case "change" -> changeEntries(Path.of(arguments[1]));
          case "swap" -> swapOpenDirectory(Path.of(arguments[1]));
          case "listen" -> cycleListeners(Integer.parseInt(arguments[1]));
          default -> requestWebDav(URI.create(arguments[1]), arguments[2]);
        });
  }

  /** Replaces a file as a managed volume does, deletes a directory, and lists what remains. */
  private static String changeEntries(Path root) throws IOException {
    FileName file = FileName.of("file");
    FileName child = FileName.of("child");
    Files.writeString(Files.createDirectories(root).resolve("file"), "old");
    List<String> entries = new ArrayList<>();
    try (DirectoryHandle parent = Platform.detectPlatform().openDirectory(root)) {
      parent.createDirectory(child);
      Files.writeString(root.resolve("child/file"), "new");
      parent.linkFile(file, parent, FileName.of("version"));
      try (DirectoryHandle staging = parent.openChild(child)) {
        staging.renameEntry(file, parent, file);
      }
      parent.deleteEntry(child);
      parent.visitNames(
          name -> entries.add(name + ": " + Files.readString(root.resolve(name.toString()))));
    }
    return entries.stream().sorted().toList().toString();
  }

  /** Tries the first step of a swap for a link, while the directory is open and afterwards. */
  private static String swapOpenDirectory(Path root) throws IOException {
    Path path = Files.createDirectories(root.resolve("child"));
    boolean isRenamedWhileOpen;
    try (DirectoryHandle parent = Platform.detectPlatform().openDirectory(root);
        DirectoryHandle _ = parent.openChild(FileName.of("child"))) {
      isRenamedWhileOpen = path.toFile().renameTo(root.resolve("early").toFile());
    }
    return "while open: %b, afterwards: %b"
        .formatted(isRenamedWhileOpen, path.toFile().renameTo(root.resolve("late").toFile()));
  }

  /** Closes listeners whose connections are open, and returns the count of answered requests. */
  private static int cycleListeners(int listenerCount) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    byte[] request = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8);
    int responseCount = 0;
    for (int index = 0; index < listenerCount; index++) {
      List<Socket> sockets = new ArrayList<>();
      try (HttpListener listener = new HttpListener(new InetSocketAddress(loopback, 0), null)) {
        listener.start(new Handler.Sequence(), new ErrorHandler());
        while (sockets.size() < CONNECTIONS_PER_LISTENER) {
          Socket socket = new Socket(loopback, listener.getPort());
          sockets.add(socket);
          socket.getOutputStream().write(request);
          responseCount += socket.getInputStream().read() == 'H' ? 1 : 0;
        }
      }
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    return responseCount;
  }

  /** Returns the status line of a WebDAV request with the Basic {@code credentials}. */
  private static String requestWebDav(URI url, String credentials) throws IOException {
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String request =
          "PROPFIND %s HTTP/1.1\r\nHost: %s\r\nDepth: 0\r\nAuthorization: Basic %s\r\n\r\n"
              .formatted(url.getPath(), url.getAuthority(), credentials);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }
  }
}
