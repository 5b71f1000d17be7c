package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.status.VolumeStatus;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Entries are moved while no scanner runs, and the next scan knows none of their inodes. */
@ParameterizedClass
@EnumSource
class MovesWithoutInodesTest extends IdentityTestBase {
  enum Scanner {
    REMOUNTED_FAT,
    NEXT_HOST_OF_FAT,
    REINSTALLED_ON_READ_ONLY_DISK
  }

  private final Scanner scanner;
  private Map<String, Id> ids;
  private TestDevice device;

  MovesWithoutInodesTest(Scanner scanner) {
    this.scanner = scanner;
  }

  /** Half of the files stay as they are, by which a read-only disk is recognised. */
  @BeforeEach
  void recordEntries() throws Exception {
    runScript(
        """
        mkdir -p a/trip/raw a/home a/empty; cd a
        echo beach > trip/photo; echo sunset > trip/raw/frame; echo garden > home/plan
        echo the draft > draft; echo 1 > trip/one; echo 2 > trip/two; touch blank
        touch -d 2001-01-01 trip/photo trip/one trip/two; touch -d 2002-01-01 trip/raw/frame
        touch -d 2003-01-01 home/plan draft
        for number in 1 2 3 4 5 6 7 8 9; do echo $number > kept-$number; done
        """);
    configureMount(laptop, 0);
    laptop.addVolume(getRoot(), "a", scanner != Scanner.REINSTALLED_ON_READ_ONLY_DISK);
    ids = listPaths(laptop);
  }

  @Test
  void renamedFileKeepsItsIdAlthoughItsNameIsReused() throws Exception {
    changeAndScan("mv draft home/report; echo an unrelated file > draft");

    assertMoved("draft", "home/report");
    assertNew("draft");
    assertThat(device.readText("home/report")).isEqualTo("the draft\n");
  }

  @Test
  void swappedFilesKeepTheirIds() throws Exception {
    changeAndScan("mv draft t; mv home/plan draft; mv t home/plan");

    assertMoved("draft", "home/plan");
    assertMoved("home/plan", "draft");
  }

  @Test
  void directoryThatIsRenamedIntoANewOneKeepsAllIds() throws Exception {
    changeAndScan("mkdir -p archive/2001; mv trip archive/2001/coast");

    for (String path : new String[] {"", "/photo", "/one", "/two", "/raw", "/raw/frame"}) {
      assertMoved("trip" + path, "archive/2001/coast" + path);
    }
    assertNew("archive");
  }

  @Test
  void swappedDirectoriesKeepTheirIds() throws Exception {
    changeAndScan("mv trip t; mv home trip; mv t home");

    assertMoved("trip", "home");
    assertMoved("home", "trip");
    assertMoved("trip/raw/frame", "home/raw/frame");
  }

  /** A renamed directory and a new one with its name leave the same disk. */
  @Test
  void emptiedDirectoryKeepsItsId() throws Exception {
    changeAndScan("mkdir sorted; mv home/plan sorted");

    assertMoved("home", "home");
    assertMoved("home/plan", "sorted/plan");
  }

  @Test
  void directoryThatReceivesTheFilesOfADeletedOneKeepsItsId() throws Exception {
    changeAndScan("mv home/plan empty; rmdir home");

    assertMoved("empty", "empty");
    assertMoved("home/plan", "empty/plan");
  }

  /** Each leaves the same disk as a deletion and an unrelated new entry, or as another rename. */
  @Test
  void entriesThatNothingIdentifiesGetNewIds() throws Exception {
    changeAndScan(
        "mv empty e; mv blank b; mv trip/one x; mv trip/two y; mv draft d; echo edited >> d");

    for (String path : new String[] {"e", "b", "x", "y", "d"}) {
      assertNew(path);
    }
  }

  @Test
  void savedFileKeepsItsIdBesideABackup() throws Exception {
    changeAndScan("mv draft draft.bak; echo the next draft > draft");

    assertMoved("draft", "draft");
  }

  @Test
  void copyInAnIgnoredDirectoryIsNoCandidate() throws Exception {
    changeAndScan("mkdir .cache; cp -p draft .cache/old; mv draft report");

    assertMoved("draft", "report");
  }

  @Test
  void otherDigestVetoesAnEqualSizeAndMtime() throws Exception {
    addTag(laptop, "a/draft", "kept");
    scanAndHash(laptop);

    changeAndScan("rm draft; echo unrelated > other; touch -d 2003-01-01 other");

    assertNew("other");
  }

  @Test
  void readDuringTheSearchSucceedsAndLosesNoMove() throws Exception {
    change("mv trip/raw/frame trip/raw/renamed");
    AtomicBoolean isFirstListing = new AtomicBoolean(true);
    FutureTask<String> text = new FutureTask<>(() -> device.readText("trip/photo"));
    Thread reader = new Thread(text);
    AtomicBoolean isReadQueued = new AtomicBoolean();
    // A reader checks for a recovery once it has queued its request for the scanner.
    device.beforeRecoveryCheck =
        () -> isReadQueued.compareAndSet(false, Thread.currentThread() == reader);
    device.faults.beforeListing =
        _ -> {
          if (isFirstListing.getAndSet(false)) {
            reader.start();
            Waiting.waitUntil("the read is queued", () -> text.isDone() || isReadQueued.get());
          }
        };
    scan();

    assertThat(text.get()).isEqualTo("beach\n");
    assertMoved("trip/raw/frame", "trip/raw/renamed");
  }

  private void changeAndScan(String script) throws Exception {
    change(script);
    scan();
  }

  private void change(String script) throws IOException, InterruptedException {
    device = scanner == Scanner.REMOUNTED_FAT ? laptop : createSyncedDevice("next");
    laptop.close();
    runScript("cd a; " + script);
    configureMount(device, 2);
  }

  private void scan() {
    if (device == laptop) {
      laptop.start();
    } else {
      device.addVolume(getRoot(), "a", scanner == Scanner.NEXT_HOST_OF_FAT);
    }
    assertThat(device.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
  }

  private void configureMount(TestDevice host, int identityOffset) {
    if (scanner == Scanner.REINSTALLED_ON_READ_ONLY_DISK) {
      host.faults.isReadOnly = true;
    } else {
      host.faults.statusFilter = status -> convertToFat(status, status.identity() + identityOffset);
    }
  }

  private Path getRoot() {
    return disk.resolveSibling("a");
  }

  private void assertMoved(String source, String target) {
    assertThat(getId(device, "a/" + target)).as(target).isEqualTo(ids.get("a/" + source));
  }

  private void assertNew(String path) {
    assertThat(getId(device, "a/" + path)).as(path).isNotIn(ids.values());
  }
}
