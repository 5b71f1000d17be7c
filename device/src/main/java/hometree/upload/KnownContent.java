package hometree.upload;

import hometree.index.RecordTable;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Futures;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.PathClasses;
import hometree.tree.column.Kind;
import hometree.tree.copies.Fingerprint;
import hometree.upload.FileCommitter.PendingFile;
import hometree.upload.Outcome.Status;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers one {@link Operation.Offer} from the files in the uploader's directory, and from no
 * others, so that a client cannot test whether the household has some content. Not thread-safe.
 */
final class KnownContent {
  /** Sending a smaller file costs less than a search for its content. */
  private static final long MIN_SEARCHED_BYTES = 64 << 10;

  private final HostContext host;
  private final Quotas quotas;
  private final FileReceiver receiver;
  private final Uploader uploader;
  private final Operation.Offer offer;
  private final FileNames names;
  private final LongSet knownSizes = new LongOpenHashSet();
  private final Map<String, Integer> rowsByDigest = new HashMap<>();

  /** The files that need no second name: at or below the request's directory, and in no trash. */
  private final Map<String, VolumePath> storedPathsByDigest = new HashMap<>();

  private final List<PendingFile> pendingFiles = new ArrayList<>();
  private final List<Transfer> copies = new ArrayList<>();

  KnownContent(
      HostContext host,
      Quotas quotas,
      FileReceiver receiver,
      Uploader uploader,
      Operation.Offer offer) {
    this.host = host;
    this.quotas = quotas;
    this.receiver = receiver;
    this.uploader = uploader;
    this.offer = offer;
    names = new FileNames(host);
  }

  /** A file that is refused counts as incomplete, so that its own request gets the reason. */
  Reply answerOffer(FileCommitter committer) {
    indexFiles();
    try {
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (FileOffer file : offer.files()) {
        try {
          replies.add(examineFile(file));
        } catch (HometreeException e) {
          replies.add(CompletableFuture.failedFuture(e));
        }
      }
      committer.commitFiles(pendingFiles);
      List<Outcome> outcomes = new ArrayList<>();
      List<Id> revisions = new ArrayList<>();
      for (int index = 0; index < replies.size(); index++) {
        FileOffer file = offer.files().get(index);
        Reply reply = Futures.awaitResult(replies.get(index).exceptionally(_ -> Reply.EMPTY));
        boolean isMissing =
            reply.outcomes().stream().allMatch(outcome -> outcome.status() == Status.INCOMPLETE);
        outcomes.add(
            isMissing
                ? Outcome.ofPending(
                    Status.INCOMPLETE, file.path(), receiver.getReceivedBytes(uploader, file))
                : reply.outcomes().getFirst());
        revisions.addAll(reply.revisions());
      }
      return Reply.ofOutcomes(outcomes, revisions);
    } finally {
      copies.forEach(Transfer::close);
    }
  }

  private void indexFiles() {
    LongSet sizes = new LongOpenHashSet();
    offer.files().stream().filter(this::isSearched).forEach(file -> sizes.add(file.size()));
    VolumeRecords records = names.records;
    RecordTable table = records.snapshot.getTable();
    if (sizes.isEmpty()) {
      return;
    }
    records.forEachDescendant(
        uploader.directory(),
        row -> {
          if (table.getType(row) == RecordType.FILE && sizes.contains(table.getSize(row))) {
            Revision file = table.readWinner(row);
            byte[] digest =
                Fingerprint.findSha256(
                    records.snapshot, file.key().subject(), file.contentVersion());
            if (digest != null) {
              knownSizes.add(table.getSize(row));
              String sha256 = HexFormat.of().formatHex(digest);
              rowsByDigest.put(sha256, row);
              VolumePath path = offer.skipsKnownMedia() ? records.findPath(row) : null;
              if (path != null && countsAsStored(path)) {
                storedPathsByDigest.merge(sha256, path, this::chooseNearerPath);
              }
            }
          }
        });
  }

  private boolean countsAsStored(VolumePath path) {
    return (uploader.isLimited() || UploadPaths.isBelow(path, offer.directory()))
        && !PathClasses.isClutter(path);
  }

  private VolumePath chooseNearerPath(VolumePath first, VolumePath second) {
    return UploadPaths.isBelow(first, offer.directory()) ? first : second;
  }

  private boolean isSearched(FileOffer file) {
    return file.size() >= MIN_SEARCHED_BYTES || isSkippedIfKnown(file);
  }

  private boolean isSkippedIfKnown(FileOffer file) {
    return offer.skipsKnownMedia()
        && file.size() > 0
        && Kind.isMediaFile(file.path().getName().toString(), file.size());
  }

  private CompletableFuture<Reply> examineFile(FileOffer file) {
    UploadPaths.requireWritable(uploader, file.path());
    FileNames.Candidates candidates = names.listCandidates(file, _ -> false);
    boolean mayBeElsewhere = isSearched(file) && knownSizes.contains(file.size());
    String sha256 = file.sha256();
    if (candidates.equalSizeFiles().isEmpty() && !mayBeElsewhere) {
      return CompletableFuture.completedFuture(Reply.EMPTY);
    }
    // Any other answer would reveal a name and a size that the tree leaves out.
    candidates.equalSizeFiles().forEach(existing -> host.requireListed(existing.path()));
    if (sha256 == null) {
      Outcome outcome = Outcome.ofPending(Status.DIGEST_NEEDED, file.path(), 0);
      return CompletableFuture.completedFuture(Reply.ofOutcomes(List.of(outcome), List.of()));
    }
    Integer row = rowsByDigest.get(sha256);
    if (row == null || !isSearched(file) || names.findEqualFile(candidates, sha256) != null) {
      return submitFile(PendingFile.ofAddition(file, null));
    }
    VolumePath storedPath = isSkippedIfKnown(file) ? storedPathsByDigest.get(sha256) : null;
    if (storedPath != null) {
      FileOffer stored = new FileOffer(storedPath, file.size(), file.modifiedMillis(), sha256);
      return submitFile(PendingFile.ofAddition(stored, null));
    }
    host.requireListed(file.path());
    Revision known = names.records.snapshot.getTable().readWinner(row);
    Transfer copy = LocalCopies.stageCopy(host, quotas, uploader, known, file.path());
    copies.add(copy);
    return submitFile(PendingFile.ofAddition(copy.finishFile(file), copy));
  }

  private CompletableFuture<Reply> submitFile(PendingFile file) {
    pendingFiles.add(file);
    return file.reply();
  }
}
