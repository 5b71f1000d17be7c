package hometree.http;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** One listening socket with its own threads, so that one listener cannot starve another. */
public final class HttpListener implements AutoCloseable {

  private static final int MIN_THREADS = 2;
  private static final int MAX_CONNECTIONS = 2048;

  /**
   * A handler blocks while its client stalls, so each connection can have a thread, besides those
   * of Jetty itself. Threads start on demand; reservations of heap bound the requests that run
   * long.
   */
  private static final int MAX_THREADS = MAX_CONNECTIONS + 64;

  /** Holds a percent-encoded path that is 200 directories deep. */
  private static final int MAX_HEADER_BYTES = 256 * 1024;

  /** Long enough for a download that is piped into a pager. */
  private static final Duration LOOPBACK_IDLE_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration TLS_IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration THREAD_IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  /** File names contain any character but "/". Handlers decode each segment exactly once. */
  private static final UriCompliance URI_COMPLIANCE =
      UriCompliance.DEFAULT.with(
          "FILE_NAMES",
          UriCompliance.Violation.AMBIGUOUS_EMPTY_SEGMENT,
          UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
          UriCompliance.Violation.AMBIGUOUS_PATH_PARAMETER,
          UriCompliance.Violation.ILLEGAL_PATH_CHARACTERS,
          UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS);

  /** An engine does not know its socket. */
  private static final Map<SSLEngine, String> LOCAL_HOSTS =
      Collections.synchronizedMap(new WeakHashMap<>());

  static {
    // Jetty would start the platform MBean server, for 100 ms, to learn the size of a reference.
    System.setProperty("org.eclipse.jetty.util.referencesPerCacheLine", "16");
  }

  private final Server server;
  private final ServerConnector connector;

  /**
   * Binds {@code address}. Connections queue until {@link #start}.
   *
   * @param tls null for plain HTTP
   * @throws HometreeException if the address cannot be bound
   */
  public HttpListener(InetSocketAddress address, @Nullable SSLContext tls) {
    connector = createConnector(tls);
    server = connector.getServer();
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    try {
      connector.open();
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot listen on %s:%d (%s): stop the program that uses it, or choose another address"
              .formatted(
                  address.getHostString(),
                  address.getPort(),
                  (e.getCause() == null ? e : e.getCause()).getMessage()),
          e);
    }
  }

  /** Runs Jetty's static initializers, which are most of the cost of the first listener. */
  public static void initializeJetty() {
    createConnector(null);
  }

  /**
   * Starts answering.
   *
   * @param errorHandler answers the requests that Jetty itself refuses
   */
  public void start(Handler handler, Request.Handler errorHandler) {
    server.setHandler(handler);
    server.setErrorHandler(errorHandler);
    LifeCycle.start(server);
  }

  /** Returns the IP address at which the connection of {@code engine} was accepted, or "". */
  public static String getLocalHost(SSLEngine engine) {
    return LOCAL_HOSTS.getOrDefault(engine, "");
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
    connector.close();
  }

  /** Synchronized, because two threads that initialize Jetty's classes could deadlock. */
  private static synchronized ServerConnector createConnector(@Nullable SSLContext tls) {
    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREADS, MIN_THREADS);
    threads.setName(tls == null ? "http" : "https");
    threads.setDaemon(true);
    threads.setIdleTimeout((int) THREAD_IDLE_TIMEOUT.toMillis());
    threads.setMaxEvictCount(MAX_THREADS);
    threads.setStopTimeout(STOP_TIMEOUT.toMillis());
    if (Platform.detectPlatform().confinesSelectorsToOneThread()) {
      // Jetty passes its selector only to reserved threads.
      threads.setReservedThreads(0);
    }
    Server server = new Server(threads);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTIONS, server));
    ServerConnector connector = new ServerConnector(server, 0, 1, createConnectionFactories(tls));
    connector.setAcceptQueueSize(MAX_CONNECTIONS);
    connector.setIdleTimeout((tls == null ? LOOPBACK_IDLE_TIMEOUT : TLS_IDLE_TIMEOUT).toMillis());
    server.addConnector(connector);
    return connector;
  }

  private static ConnectionFactory[] createConnectionFactories(@Nullable SSLContext tls) {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    configuration.setMaxResponseHeaderSize(MAX_HEADER_BYTES);
    configuration.setUriCompliance(URI_COMPLIANCE);
    // Tokens and entity tags are case-sensitive, and Jetty's per-connection cache is not.
    configuration.setHeaderCacheSize(0);
    HttpConnectionFactory http = new HttpConnectionFactory(configuration);
    if (tls == null) {
      return new ConnectionFactory[] {http};
    }
    // The request guard checks the host, and accepts public addresses, which no certificate names.
    configuration.addCustomizer(new SecureRequestCustomizer(false));
    SslContextFactory.Server tlsFactory = new SslContextFactory.Server();
    tlsFactory.setSslContext(tls);
    SslConnectionFactory tlsConnections =
        new SslConnectionFactory(tlsFactory, http.getProtocol()) {
          @Override
          protected SslConnection newSslConnection(
              Connector connector, EndPoint endPoint, SSLEngine engine) {
            if (endPoint.getLocalSocketAddress() instanceof InetSocketAddress local) {
              LOCAL_HOSTS.put(engine, local.getAddress().getHostAddress());
            }
            return super.newSslConnection(connector, endPoint, engine);
          }
        };
    return new ConnectionFactory[] {tlsConnections, http};
  }
}
