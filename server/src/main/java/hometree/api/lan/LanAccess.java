package hometree.api.lan;

import hometree.api.access.Credential;
import hometree.api.access.HostPolicy;
import hometree.api.access.RequestGuard;
import hometree.api.lan.LanSettings.PairedClient;
import hometree.api.lan.MemberDirectory.ReachableMember;
import hometree.api.lan.MemberRecords.Client;
import hometree.api.lan.VisitingClients.Revocation;
import hometree.http.Grant;
import hometree.http.HttpListener;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Capability;
import hometree.node.Node;
import hometree.node.RevocationLog;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.transport.address.Address;
import hometree.transport.discovery.LocalHosts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.text.Normalizer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the LAN listener and keeps its paired clients. It accepts only their tokens and those of
 * {@link VisitingClients}, never the owner's. Thread-safe.
 */
public final class LanAccess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LanAccess.class);
  private static final int MAX_NAME_LENGTH = 64;

  /** A running member confirms within one {@link Scheduler#POLL_INTERVAL} of its sync. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration CONFIRMATION_POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * The listener's state.
   *
   * @param urls empty unless it is listening; the first is the most likely to work
   * @param error why it is not listening although it is enabled
   * @param visitingClients those of the other members
   */
  record Status(
      LanSettings settings,
      List<String> urls,
      @Nullable CertificateAuthority authority,
      @Nullable String error,
      List<Client> visitingClients,
      List<Revocation> unconfirmedRevocations) {}

  private record Listening(
      HttpListener listener,
      RequestGuard guard,
      InetAddress host,
      Supplier<CertificateAuthority> getAuthority) {}

  private final Node node;
  private final Job updateJob;
  private final AuthorityStore authorities;
  private final AccessRecords records;
  private final MemberRecords members;
  private final MemberDirectory directory;
  private final VisitingClients visitors;
  private final BiConsumer<HttpListener, RequestGuard> listenerStarter;
  private volatile LanSettings settings = LanSettings.DISABLED;
  private LanSettings savedSettings = LanSettings.DISABLED;
  private boolean hasValidFile;
  private volatile @Nullable Listening listening;
  private @Nullable String error;

  /** {@code listenerStarter} makes a bound listener serve the API behind a guard. */
  public LanAccess(Node node, BiConsumer<HttpListener, RequestGuard> listenerStarter) {
    this.node = node;
    this.authorities = new AuthorityStore(node.getReplica(), node.getStateDirectory());
    this.records = new AccessRecords(node.getReplica(), node::getRevokedClients);
    this.members = new MemberRecords(node.getReplica());
    this.directory = new MemberDirectory(node.getReplica(), members);
    this.visitors =
        new VisitingClients(node, members, records, () -> settings.pendingRevocations());
    this.listenerStarter = listenerStarter;
    updateJob =
        node.getScheduler()
            .createJob("updating the LAN listener", WorkClass.BLOCKING, this::updateListener);
  }

  /** Listens if an earlier run enabled it. A failure is reported and leaves the device running. */
  public synchronized void restoreListener() {
    try {
      loadSettings();
      applyRecords();
    } catch (HometreeException e) {
      reportFailure(e);
    }
    tryReopenListener();
    node.getRouteSettings().getPortMapping().setPhonePortSupplier(this::getListeningPort);
    updateJob.startPolling();
  }

  /**
   * Listens on {@code address} under {@code names}. If that fails, the previous settings stay in
   * effect.
   *
   * @param replacesAuthority whether to replace this device's certificate authority, and a shared
   *     one
   */
  synchronized void enableListener(Address address, List<String> names, boolean replacesAuthority) {
    applyRecords();
    CertificateAuthority authority = replacesAuthority ? null : authorities.findAuthority();
    for (String name : names) {
      if (authority != null && !authority.permitsHost(name)) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "this device's certificate authority cannot certify \"%s\": use a name ending in .lan or .home.arpa, or add --new-authority and install the new certificate on its phones"
                .formatted(name));
      }
    }
    closeListener();
    LanSettings previous = settings;
    try {
      int port = openListener(address, names, replacesAuthority);
      saveSettings(settings.withListener(new Address(address.host(), port), names));
      if (previous.address() != null && !settings.hasSameListener(previous)) {
        records.writeAddress(settings);
      }
    } catch (HometreeException e) {
      // updateListener saves them.
      settings = previous;
      closeListener();
      tryReopenListener();
      throw e;
    }
    if (!settings.listenerId().equals(previous.listenerId())) {
      publishSuccessor(previous.listenerId());
    }
    tryPublishListener();
  }

  private int getListeningPort() {
    Listening current = listening;
    return current == null ? 0 : current.listener().getPort();
  }

  /** Returns the distinct grants of this device's paired clients. */
  public List<Grant> listGrants() {
    return records.applyTo(settings).clients().stream()
        .map(client -> client.credential().grant())
        .distinct()
        .toList();
  }

  /** Stops listening. Clients stay paired. */
  synchronized void disableListener() {
    closeListener();
    revokeIds(List.of(settings.listenerId()), settings.withoutListener(false));
  }

  synchronized Status getStatus() {
    applyRecords();
    Listening current = listening;
    List<Client> clients = visitors.listClients();
    List<Revocation> revocations = visitors.listUnconfirmedRevocations();
    if (current == null) {
      return new Status(settings, List.of(), null, error, clients, revocations);
    }
    CertificateAuthority authority = current.getAuthority().get();
    List<String> urls =
        listHosts(settings.names(), current.host()).stream()
            .sorted(
                Comparator.comparing(
                    host -> !authority.permitsHost(host) || directory.isAssignedToOther(host)))
            .map(host -> "https://" + new Address(host, current.listener().getPort()))
            .toList();
    return new Status(settings, urls, authority, null, clients, revocations);
  }

  /**
   * Returns the other members for a client of this device, and none for any other {@code token}.
   */
  List<ReachableMember> listReachableMembers(@Nullable String token) {
    Listening current = listening;
    int mappedPort = node.getRouteSettings().getPortMapping().getStatus().phonePort();
    return current == null
        ? List.of()
        : settings.clients().stream()
            .filter(client -> client.credential().token().equals(token))
            .flatMap(client ->
                directory
                    .listReachableMembers(
                        settings, client, current.getAuthority().get(), mappedPort)
                    .stream())
            .toList();
  }

  List<String> listRetiredMemberIds() {
    return directory.listRetiredMemberIds();
  }

  /**
   * Returns the client called {@code typedName}, which is created unless it is already paired. A
   * change of its grant aborts the responses that it is receiving.
   *
   * @param updateGrant receives the grant that any member has for that name, or an unlimited one
   */
  synchronized PairedClient pairClient(String typedName, UnaryOperator<Grant> updateGrant) {
    applyRecords();
    if (listening == null) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, "the LAN listener is off: run \"hometree lan enable\" first");
    }
    String name = normalizeName(typedName);
    PairedClient existing = findClient(name);
    if (existing != null) {
      Grant grant = updateGrant.apply(existing.credential().grant());
      if (!grant.equals(existing.credential().grant())) {
        records.writeGrant(existing, grant);
        applyRecords();
        saveSettings(settings);
        tryPublishListener();
      }
      return existing.withGrant(grant);
    }
    if (node.getReplica().getRollbackStatus().isRestricted()) {
      // The new client would be refused.
      node.getSessionGate().awaitConfirmedState();
    }
    if (settings.clients().size() >= LanSettings.MAX_CLIENTS) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          LanSettings.MAX_CLIENTS + " clients are paired: revoke one first");
    }
    String now = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    Grant grant = updateGrant.apply(visitors.findLatestGrant(name).orElse(Grant.UNLIMITED));
    PairedClient client = new PairedClient(name, Credential.generateSecret(), grant, now);
    saveSettings(
        settings.withClients(Stream.concat(settings.clients().stream(), Stream.of(client))));
    tryPublishListener();
    return client;
  }

  /**
   * Invalidates the tokens and the cookie of each client called {@code typedName}, whichever member
   * has paired it, and aborts the responses that it is receiving here. Returns once the other
   * members have confirmed that, or after {@link #CONFIRMATION_TIMEOUT}.
   */
  void revokeClient(String typedName) {
    String name = normalizeName(typedName);
    revokeClients(name);
    long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0
        && visitors.listUnconfirmedRevocations().stream()
            .anyMatch(revocation -> revocation.clientName().equalsIgnoreCase(name))) {
      LockSupport.parkNanos(CONFIRMATION_POLL_INTERVAL.toNanos());
    }
  }

  private synchronized void revokeClients(String name) {
    List<String> ids =
        Stream.concat(
                Stream.ofNullable(findClient(name)).map(PairedClient::computeId),
                visitors.listRevocableClients().stream()
                    .filter(client -> client.name().equalsIgnoreCase(name))
                    .map(Client::id))
            .distinct()
            .toList();
    if (ids.isEmpty()) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "no paired client is called \"" + name + "\": \"hometree lan status\" lists them");
    }
    revokeIds(
        ids,
        settings.withClients(
            settings.clients().stream().filter(client -> !ids.contains(client.computeId()))));
  }

  @Override
  public void close() {
    updateJob.close();
    closeListener();
  }

  /** Applies the records that have arrived, and repeats whatever has failed. */
  private synchronized void updateListener() {
    if (!hasValidFile && settings.equals(savedSettings)) {
      loadSettings();
      // A damaged file may be deleted some time before its backup is restored.
      hasValidFile = !settings.equals(LanSettings.DISABLED);
    }
    applyRecords();
    abortOutdatedRequests();
    try {
      reopenListener();
    } finally {
      saveSettings(settings);
      publishRevocations();
    }
    tryPublishListener();
  }

  /** Tells the other members this device's listener, clients and received revocations. */
  private void tryPublishListener() {
    if (!node.allows(Capability.ADMIT)) {
      return;
    }
    Listening current = listening;
    try {
      visitors.confirmRevocations();
      if (current != null) {
        CertificateAuthority authority = authorities.loadAuthority(settings.names());
        directory.publishListener(
            settings,
            current.listener().getPort(),
            listHosts(settings.names(), current.host()),
            authority);
      } else if (settings.address() == null) {
        directory.publishDisabledListener(settings);
      }
    } catch (HometreeException e) {
      // The replica reports its storage error, and updateListener tries again.
      LOG.debug("cannot publish the LAN listener", e);
    }
  }

  private void loadSettings() {
    try {
      settings = LanSettings.readFrom(node.getStateDirectory());
    } catch (HometreeException e) {
      throw new HometreeException(
          ErrorCode.DAMAGED_DATA,
          "cannot read %s (%s): restore it from a backup, or run \"hometree lan enable\" and pair each phone again"
              .formatted(LanSettings.FILE_NAME, e.getMessage()),
          e);
    }
    savedSettings = settings;
    hasValidFile = true;
    error = null;
  }

  private void applyRecords() {
    enforceSettings(records.applyTo(settings));
  }

  /** Puts {@code newSettings} into effect, for open responses too, without needing the disk. */
  private void enforceSettings(LanSettings newSettings) {
    if (newSettings.equals(settings)) {
      return;
    }
    boolean isReplaced = !newSettings.hasSameListener(settings);
    settings = newSettings;
    if (newSettings.address() == null || isReplaced) {
      closeListener();
      tryReopenListener();
    } else {
      abortOutdatedRequests();
    }
  }

  private void abortOutdatedRequests() {
    Listening current = listening;
    if (current != null) {
      current.guard().abortOutdatedRequests();
    }
  }

  /**
   * Enforces {@code newSettings}, which lack the clients or listener {@code ids}, and saves them.
   */
  private void revokeIds(List<String> ids, LanSettings newSettings) {
    enforceSettings(
        newSettings.withPendingRevocations(
            Stream.concat(newSettings.pendingRevocations().stream(), ids.stream())));
    try {
      saveSettings(settings);
    } catch (HometreeException e) {
      ids.forEach(
          id -> node.getStateDirectory().getRevocationLog().addId(RevocationLog.Kind.LAN, id));
    } finally {
      node.announceRevocations(ids);
    }
    publishRevocations();
    tryPublishListener();
  }

  private void publishRevocations() {
    if (settings.pendingRevocations().isEmpty()) {
      return;
    }
    try {
      List<Client> clients = members.listClients();
      for (String id : settings.pendingRevocations()) {
        // Any member can publish a client with the ID of another.
        clients.stream()
            .filter(client -> client.id().equals(id))
            .forEach(client -> records.writeRevocation(client.device(), id));
        records.writeRevocation(node.getReplica().getDeviceId(), id);
      }
      saveSettings(settings.withPendingRevocations(Stream.empty()));
    } catch (HometreeException e) {
      // They are in effect, the replica reports its storage error, and updateListener tries again.
      LOG.debug("cannot publish the revocations", e);
    }
  }

  private void publishSuccessor(String previousId) {
    try {
      records.writeSuccessor(previousId, settings);
    } catch (HometreeException e) {
      LOG.warn("a restored backup will not learn that the LAN listener is on: {}", e.getMessage());
    }
  }

  private void tryReopenListener() {
    try {
      reopenListener();
    } catch (HometreeException e) {
      reportFailure(e);
    }
  }

  private void reportFailure(HometreeException failure) {
    error = failure.getMessage();
    LOG.warn("the LAN listener is not running: {}", error);
  }

  /** Opens the listener if it is enabled and closed. */
  private void reopenListener() {
    Address address = settings.address();
    if (address == null || listening != null) {
      return;
    }
    if (authorities.findAuthority() == null && node.getStatus().recovering()) {
      error = "the household's certificate authority has not arrived yet: let this device sync";
      return;
    }
    try {
      openListener(address, settings.names(), false);
    } catch (HometreeException e) {
      closeListener();
      error = e.getMessage();
      throw e;
    }
  }

  /** Reads the records for each request, so that a restriction applies as soon as it arrives. */
  private List<Credential> listCredentials() {
    LanSettings current = records.applyTo(settings);
    if (current.address() == null) {
      // A 401 would make a phone delete its data, although it stays paired.
      throw new HometreeException(
          ErrorCode.REPLICA_BEHIND, "the LAN listener is being switched on or off: try again");
    }
    return current.clients().stream().map(PairedClient::credential).toList();
  }

  private synchronized void closeListener() {
    Listening current = listening;
    if (current != null) {
      current.listener().close();
    }
    listening = null;
    error = null;
  }

  /** Returns the port that was bound. */
  private int openListener(Address address, List<String> names, boolean replacesAuthority) {
    InetSocketAddress socketAddress = address.resolve();
    if (socketAddress.isUnresolved()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "cannot resolve \"" + address.host() + "\": use an IP address");
    }
    InetAddress host = socketAddress.getAddress();
    Supplier<CertificateAuthority> getAuthority = () -> authorities.loadAuthority(names);
    HttpListener listener =
        new HttpListener(
            socketAddress, createTlsContext(getAuthority, () -> listHosts(names, host)));
    RequestGuard guard =
        new RequestGuard(HostPolicy.ofLocalNetwork(names), this::listCredentials, visitors);
    // The caller closes it after a failure.
    listening = new Listening(listener, guard, host, getAuthority);
    if (replacesAuthority) {
      authorities.createAuthority(names);
      authorities.deleteSharedAuthorities();
    }
    authorities.loadAuthority(names);
    listenerStarter.accept(listener, guard);
    node.getRouteSettings().getPortMapping().requestRenewal();
    return listener.getPort();
  }

  private SSLContext createTlsContext(
      Supplier<CertificateAuthority> getAuthority, Supplier<List<String>> listHosts) {
    try {
      return new ServerKeyManager(
              getAuthority, listHosts, directory::listCrossCertificates, InstantSource.system())
          .createContext();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot initialize TLS", e);
    }
  }

  private static List<String> listHosts(List<String> names, InetAddress boundHost) {
    return Stream.concat(
            names.stream(),
            LocalHosts.findHosts(boundHost).stream().map(host -> Address.of(host, 0).host()))
        .toList();
  }

  private @Nullable PairedClient findClient(String name) {
    return settings.clients().stream()
        .filter(client -> client.name().equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  private void saveSettings(LanSettings newSettings) {
    if (!newSettings.equals(savedSettings)) {
      newSettings.writeTo(node.getStateDirectory());
      savedSettings = newSettings;
      hasValidFile = true;
    }
    settings = newSettings;
  }

  private static String normalizeName(String typedName) {
    String name = Normalizer.normalize(typedName.strip(), Normalizer.Form.NFC);
    if (name.isEmpty()
        || name.length() > MAX_NAME_LENGTH
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "a client name needs 1 to " + MAX_NAME_LENGTH + " characters and no control character");
    }
    return name;
  }
}
