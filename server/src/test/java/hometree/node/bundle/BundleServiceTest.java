package hometree.node.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.RecordKey;
import hometree.replica.Replica;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.SyncEngine;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Membership;
import hometree.transport.tls.DeviceKey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BundleServiceTest {
  private volatile boolean isDiskFull;

  @Test
  void importIsRefusedOnlyWhileTheDiskIsFull() throws IOException {
    DeviceKey key = DeviceKey.generate();
    DeviceId id = key.getDeviceId();
    Replica replica = Replica.openStandalone(createFillableStore(), id);
    Membership membership = new Membership(Map.of(id, List.of()), Set.of());
    BundleService service =
        new BundleService(
            replica, new SyncEngine(replica), key, id, AdmissionChain.EMPTY, () -> membership);
    ByteArrayOutputStream bundle = new ByteArrayOutputStream();
    service.exportBundle(true, bundle);
    isDiskFull = true;
    assertThatThrownBy(() ->
            replica.write(
                transaction -> transaction.put(RecordKey.ofHousehold("marker"), Body.ofText(""))))
        .hasMessage("the disk is full");
    assertThatThrownBy(() -> service.importBundle(new ByteArrayInputStream(bundle.toByteArray())))
        .hasMessage("the disk is full");

    isDiskFull = false;

    assertThat(service.importBundle(new ByteArrayInputStream(bundle.toByteArray())).exporter())
        .isEqualTo(id);
  }

  private KeyValueStore createFillableStore() {
    KeyValueStore store = new MemoryKeyValueStore();
    return (KeyValueStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) -> {
              if (isDiskFull && method.getName().equals("write")) {
                throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
              }
              return method.invoke(store, arguments);
            });
  }
}
