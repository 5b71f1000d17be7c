package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.address.Address;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Hello;
import java.security.SecureRandom;
import java.util.List;

/** Creates the hellos of this run, and holds the addresses that they announce. Thread-safe. */
final class HelloFactory {
  private final DeviceId household;
  private final AdmissionChain admissions;
  private final Listener listener;
  private final SecureRandom random = new SecureRandom();
  private final long runId = random.nextLong();
  private volatile List<Address> addresses;

  HelloFactory(DeviceId household, AdmissionChain admissions, Listener listener) {
    this.household = household;
    this.admissions = admissions;
    this.listener = listener;
    addresses = listener.findAddresses();
  }

  long getRunId() {
    return runId;
  }

  List<Address> getAddresses() {
    return addresses;
  }

  void refreshAddresses() {
    addresses = listener.findAddresses();
  }

  Hello createHello(Hello.Purpose purpose, Peer peer) {
    return createHello(purpose, peer, random.nextLong());
  }

  Hello createHello(Hello.Purpose purpose, Peer peer, long linkId) {
    return new Hello(
        purpose,
        household,
        runId,
        linkId,
        peer.getLostLinkId(),
        listener.getObservablePort(),
        addresses,
        admissions);
  }
}
