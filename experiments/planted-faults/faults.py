"""The faults that run.py plants: a replacement in one source file, and the command that must then fail."""
from dataclasses import dataclass

SIMULATE_RECORDS = ("./hometree", "simulate", "0", "300", "--scenario", "RECORDS")
SIMULATE_FILES = ("./hometree", "simulate", "0", "300", "--scenario", "FILES")
SIMULATE_DISKS = ("./hometree", "simulate", "0", "300", "--scenario", "DISKS")
CHECK_FILES = ("./hometree", "check", "files", "--seed", "1")
CHECK = ("./hometree", "check", "--seed", "1", "--seconds", "20")
CHECK_FLEET = ("./hometree", "check", "fleet", "--devices", "8", "--browsers", "0", "--seconds", "14",
               "--changes", "1000", "--interval-factor", "10", "--rounds", "1")
FIND_OLD_CACHE_ENTRY = (
    "for (Revision old : replica.getSnapshot().findState(file.revision().key()).history()) {"
    " OpenedFile stale = remoteFiles.openCached(new ListedFile(old, file.volumeId(), file.volume()));"
    " if (stale != null) { return %s; } } return remoteFiles.openNewest(file, firstPosition, deadline);")


@dataclass(frozen=True)
class Fault:
    path: str
    original: str
    replacement: str
    command: tuple[str, ...] = SIMULATE_RECORDS


def create_test_fault(path: str, original: str, replacement: str, test: str) -> Fault:
    return Fault(path, original, replacement, ("mvn", "-B", "test", f"-Dtest={test}"))


PROMISE_FAULTS = {
    "acknowledge-before-fsync": Fault(
        "replica/Replica.java", "writeDurably(mutations);",
        "storage.store.write(mutations, local.isEmpty());"),
    "show-before-fsync": Fault(
        "replica/Replica.java", "writeDurably(mutations);",
        "storage.store.write(mutations, !local.isEmpty());"),
    "reuse-epoch": Fault(
        "replica/Replica.java", "StreamHeader stream = ownStream;",
        "StreamHeader stream = ownStream != null || getOwnHeads().isEmpty() ? ownStream"
        " : snapshot.findStreamHeader(getOwnHeads().getFirst().stream());"),
    "skip-wait-for-parents": Fault(
        "replica/BatchQueue.java", "position.applyAsLong(dependency.stream()) < dependency.sequence()",
        "position.applyAsLong(dependency.stream()) == 0"),
    "publish-transfer-piecemeal": Fault(
        "replica/Replica.java", "storage.loader.merge(index, transfer);",
        "var stage = transfer.stages().getFirst();"
        " var firstHalf = new Installation.Stage(new hometree.store.log.Manifest(stage.manifest().checkpointId(),"
        " stage.manifest().streamTable(), List.of()), 0,"
        " stage.storedChunks().get(0, stage.nextChunk() / 2));"
        " var whole = index; index = storage.loadUpTo(snapshot);"
        " storage.loader.merge(index, new Installation(1, true, transfer.dependencies(), List.of(firstHalf)));"
        " publish(List.of(), List.of()); index = whole; storage.loader.merge(index, transfer);"),
    "drop-loser": Fault(
        "model/RecordState.java", "return new RecordState(sortedLeaves, history);",
        "return new RecordState(sortedLeaves.subList(0, 1), history);"),
    "drop-unseen-leaf-in-merge": Fault(
        "model/RecordState.java", "|| !seenRemotely.test(leaf.id())", ""),
    "resume-without-resending": Fault(
        "sync/StagedTransfer.java", "copied = stage.manifest().vector();",
        "copied = staged.getLastManifest().vector();"),
    "trust-wall-clock": Fault(
        "replica/Transaction.java", "state.winner().timestamp() + 1", "0"),
    "serve-while-new": Fault(
        "sync/Recovery.java", "return isAwaitingPeer ? new", "return false ? new"),
    "await-recovering-peers": Fault(
        "sync/Recovery.java", "? !knownMembers.isEmpty()", "? false"),
    "serve-stale-cache-entry": Fault(
        "content/FileOpener.java", "return remoteFiles.openNewest(file, firstPosition, deadline);",
        FIND_OLD_CACHE_ENTRY % "stale", CHECK),
    "serve-stale-bytes-as-new-revision": Fault(
        "content/FileOpener.java", "return remoteFiles.openNewest(file, firstPosition, deadline);",
        FIND_OLD_CACHE_ENTRY % "new OpenedFile(file.revision(), stale.reader())", CHECK),
    "refuse-late": Fault(
        "content/peer/SourceSearch.java", "throw reachability.createRefusal(file, ownerRefusal);",
        "java.util.concurrent.locks.LockSupport.parkNanos(3_000_000_000L);"
        " throw reachability.createRefusal(file, ownerRefusal);", CHECK),
    "resume-into-another-version": Fault(
        "content/AbortedTransfers.java", "each.isReported = true); return false;",
        "each.isReported = true); return true;", CHECK),
    "refuse-range-of-same-version": Fault(
        "content/AbortedTransfers.java", "&& !version.equals(current.version)", "", CHECK),
    "acknowledge-without-waiting": Fault(
        "tree/edit/ReplicaEditor.java", "runTransaction(state, transaction -> { action.accept(transaction);",
        "replica.submit(transaction -> { action.accept(transaction);", CHECK),
    "ignore-session-token": Fault(
        "api/Dispatcher.java", "sessions.awaitReadable(requestToken, allowStale);",
        "sessions.awaitReadable(null, allowStale);", CHECK),
    "page-from-newest-snapshot": Fault(
        "api/endpoint/TreeEndpoints.java",
        'query.getInt("offset", 0, Integer.MAX_VALUE, 0), parseAnchors(query.findString("anchors")),'
        ' parseLimit(query), query.findString("cursor"));',
        'Integer.parseInt(query.getString("cursor", "0.0").split("[.]")[1]), parseAnchors(null),'
        ' parseLimit(query), null);', CHECK),
    "drop-loser-in-processes": Fault(
        "model/RecordState.java", "return new RecordState(sortedLeaves, history);",
        "return new RecordState(sortedLeaves.subList(0, 1), history);", CHECK),
}

IDENTITY_FAULTS = {
    "write-no-edges": Fault(
        "scan/identity/Matches.java", "&& Edges.canConnect(snapshot, source, candidate)", "&& false", SIMULATE_FILES),
    "write-no-edges-in-processes": Fault(
        "scan/identity/Matches.java", "&& Edges.canConnect(snapshot, source, candidate)", "&& false", CHECK_FILES),
    "edit-live-record": Fault(
        "tree/identity/AnnotationWriter.java", "putRevision(winner.key(), body,",
        "putRevision(new RecordKey(entry, field), body,", SIMULATE_FILES),
    "write-no-markers": Fault(
        "tree/identity/AnnotationWriter.java", "writeMarkers(transaction, foreign);", "", SIMULATE_FILES),
    "write-no-anchor": Fault(
        "tree/identity/AnnotationWriter.java", "if (needsAnchor && !body.deleted())", "if (false)", SIMULATE_FILES),
    "list-nothing-as-missing": Fault(
        "tree/view/MissingEntries.java", "!state.isShown(snapshot.findRow(record))", "false", SIMULATE_FILES),
    "match-without-mtime": Fault(
        "scan/identity/Source.java", "return firstMillis == secondMillis", "return true", SIMULATE_FILES),
    "hash-no-annotated-file": Fault(
        "scan/read/ScannedDisks.java", "digestRequester.accept(file);", "", SIMULATE_FILES),
    "take-unnotified-rename-for-save": Fault(
        "scan/diff/Pass.java", "if (mayMissMoves &&", "if (false &&", SIMULATE_FILES),
    "trust-reused-inode": Fault(
        "platform/disk/InodeAttributes.java", "if (!isDirectory && (birthNanos == 0 || !hasStableInode))",
        "if (!isDirectory) { identity = combine(inode, 1); } if (false)", SIMULATE_FILES),
    "count-hard-links-as-copies": Fault(
        "tree/copies/GroupWriter.java", "indexesByKey.putIfAbsent(inodeKey, storageIndex);", "",
        SIMULATE_FILES),
    "read-changed-file": Fault(
        "scan/read/VerifiedFiles.java", "status.isUnchangedIn(file.readStatus())", "true", SIMULATE_FILES),
    "scan-swapped-disk": Fault(
        "scan/volume/RecordedFiles.java", "* 2 >= sample.size()", ">= 0", SIMULATE_DISKS),
    "trust-ctime-after-rename": Fault(
        "scan/diff/EntryRecorder.java", "(isVerified ? 0 : UNVERIFIED)", "0", SIMULATE_DISKS),
    "renumber-drive-on-each-host": Fault(
        "scan/diff/ReplacementResolver.java", "&& !isRecordedByOtherHost(replacement, source)", "", SIMULATE_DISKS),
    "revive-deleted-album": create_test_fault(
        "tree/edit/FolderSurvival.java", "if (isCovered && !isRemoval)", "if (false)", "AlbumPropertyTest"),
    "revive-album-by-detaching": create_test_fault(
        "tree/edit/FolderSurvival.java", "if (isDetachment && !isCovered)", "if (false)", "AlbumPropertyTest"),
    "trust-damaged-pages": Fault(
        "index/Page.java", "computeChecksum(start, byteCount) == expectedChecksum", "true"),
    "compact-without-verifying": create_test_fault(
        "replica/Replica.java", "compaction.verifySource(checkCancelled);", "", "IndexDamageTest"),
    "read-without-scrubbing": Fault(
        "tree/service/Tree.java", "replica.recordRead(); return index.getView();",
        "return index.getView();", SIMULATE_FILES),
    "exit-on-damaged-index": Fault(
        "replica/Compactor.java", "isDamaged()) { rebuildIndex();", "isDamaged()) { throw new IllegalStateException();",
        SIMULATE_FILES),
}

REFUSAL_FAULTS = {
    "relay-mixes-households": Fault(
        "relay/Registry.java", "Household existing = households.get(tokenFingerprint);",
        "Household existing = households.values().stream().findAny().orElse(null);", CHECK_FLEET),
    "admit-stranger": create_test_fault(
        "transport/membership/PeerDirectory.java", "return Refusal.NOT_A_MEMBER;", "return null;", "TransportTest"),
    "admit-retired-device": create_test_fault(
        "transport/membership/PeerDirectory.java", "if (membership.retired().contains(anchor))", "if (false)",
        "TransportTest"),
    "admit-other-household": create_test_fault(
        "transport/Acceptor.java", "return hello.household().equals(household)", "return true", "TransportTest"),
    "admit-other-version": create_test_fault(
        "transport/membership/Hello.java", "version != PROTOCOL_VERSION", "version < 0", "TransportTest"),
    "reuse-invitation": create_test_fault(
        "node/InvitationService.java", "grant.usedBy() != null &&", "false &&", "EnrolmentTest"),
    "ignore-invitation-expiry": create_test_fault(
        "node/InvitationService.java", "if (clock.instant().isAfter(grant.expiry()))",
        "if (true) { return grant; } if (false)", "EnrolmentTest"),
    "ignore-token": create_test_fault(
        "api/access/RequestGuard.java", "Credential.isSameSecret(token, credential.token())", "true", "GuardTest"),
    "ignore-host": create_test_fault(
        "api/access/RequestGuard.java", "!hostPolicy.isAllowed(request.getHttpURI().getHost())", "false", "GuardTest"),
    "ignore-origin": create_test_fault(
        "api/access/RequestGuard.java", "!origin.equalsIgnoreCase(scheme + authority)", "false", "GuardTest"),
    "follow-symbolic-links": create_test_fault(
        "platform/linux/LinuxFileSystem.java", "RESOLVE_NO_SYMLINKS = 4;", "RESOLVE_NO_SYMLINKS = 0;",
        "LocalFilesTest"),
}

DISK_FAULTS = {
    "scan-unmarked-root": create_test_fault(
        "scan/volume/VolumeGuard.java", "!isRecognisedWithoutMarker(snapshot, latest, root, marker)", "false",
        "AvailabilityTest"),
    "scan-empty-mount-point": create_test_fault(
        "scan/diff/EntryRecorder.java", "!MountPoints.checkDirectory(context, entry, id, acceptsDisk)", "false",
        "AvailabilityTest"),
    "hide-unreadable-directory": create_test_fault(
        "scan/diff/Pass.java", "context.reportUnreadable(comparison.directory.getPath(), failure);", "",
        "AvailabilityTest"),
    "never-adopt-volume": create_test_fault(
        "scan/volume/VolumeRegistrar.java", "return marker.volume();", "return null;", "MultipleHostsTest"),
    "scan-old-copy": create_test_fault(
        "scan/volume/VolumeGuard.java", "marker.position().compareTo(latest) < 0", "false", "MultipleHostsTest"),
    "keep-forked-duplicates": create_test_fault(
        "scan/diff/ForkRepair.java", "entries.getDuplicates().isEmpty()", "true", "MultipleHostsTest"),
    "never-inherit-tags": create_test_fault(
        "scan/identity/MatchRound.java", "matcher.matchCandidate(candidate);", "", "MultipleHostsTest"),
    "take-new-inode-for-write": create_test_fault(
        "scan/diff/EntryRecorder.java", "&& baseline.identity() == status.identity()", "", "FileIdTest"),
    "take-rounding-for-write": create_test_fault(
        "scan/diff/EntryRecorder.java", "return !isRounded;", "return true;", "FileIdTest"),
    "ignore-renames": create_test_fault(
        "scan/diff/EntryMatcher.java", "if (candidates.isEmpty())", "if (true)", "FileIdTest"),
    "move-id-to-editor-backup": create_test_fault(
        "scan/diff/MoveDetector.java", "return !isBackup && (", "return (", "MovedAnnotationsTest"),
    "ignore-birth-time": create_test_fault(
        "platform/disk/InodeAttributes.java", "inode : 0, birthNanos);", "inode : 0, 1);", "FileIdTest"),
    "ignore-ctime": create_test_fault(
        "scan/baseline/Baseline.java", "&& changeStamp == status.changeStamp()", "", "LocalFilesTest"),
    "skip-check-after-read": create_test_fault(
        "scan/read/VerifiedFiles.java", "== chunk.capacity() && isUnchanged();", "== chunk.capacity();",
        "LocalFilesTest"),
    "trust-future-timestamp": create_test_fault(
        "scan/identity/WriteTimes.java", "return times == null", "return true", "HostClockSkewTest"),
    "require-equal-ctimes-of-backup": create_test_fault(
        "scan/identity/KeptOriginalMatcher.java", "MAX_CLOCK_TICK_MILLIS = 10;", "MAX_CLOCK_TICK_MILLIS = 0;",
        "KeptOriginalTest"),
    "count-symbolic-link-as-file": create_test_fault(
        "tree/report/DiskUsage.java", "entry.type() == EntryType.FILE ?", "true ?", "ReportTest"),
    "follow-fingerprint-cycle": create_test_fault(
        "index/BlockVerifier.java", "if (next >= current)", "if (false)", "FingerprintChainsTest"),
    "hide-clock-skew": create_test_fault(
        "node/DeviceStatus.java", "skew.abs().compareTo(MAX_CLOCK_SKEW)", "skew.compareTo(MAX_CLOCK_SKEW)",
        "DeviceStatusTest"),
    "shift-capture-date": create_test_fault(
        "media/date/DateCollector.java", "time.toEpochSecond(ZoneOffset.UTC)",
        "time.toEpochSecond(ZoneOffset.ofHours(1))", "CaptureDate*Test"),
    "merge-invalid-name-bytes": create_test_fault(
        "tree/column/Names.java", "text.indexOf(REPLACEMENT_CHARACTER) < 0", "true", "NamesTest,TreeViewTest"),
    "ignore-watch-overflow": create_test_fault(
        "platform/linux/InotifyWatcher.java", "listener.onVolumeOverflow();", "", "InotifyWatcherTest"),
    "truncate-position-to-32-bits": create_test_fault(
        "scan/read/VerifiedFiles.java", "file.readFully(chunk, position)",
        "file.readFully(chunk, position & 0xffffffffL)",
        "LocalFilesTest"),
    "stay-read-only-after-full-disk": create_test_fault(
        "platform/rocksdb/RocksKeyValueStore.java", "(database == null || hasSpaceToOpen())", "false",
        "RocksFullDiskTest"),
    "skip-fsync": Fault(
        "platform/rocksdb/RocksKeyValueStore.java", "setSync(true)", "setSync(false)",
        ("mvn", "-B", "verify", "-Dtest=None", "-Dit.test=SystemFaultsIT#failedFsync*")),
    "keep-byte-order-mark": create_test_fault(
        "scan/ignore/IgnoreFile.java", r'text.replace("\uFEFF", "")', "text", "IgnoreRulesTest"),
}

FAULTS = PROMISE_FAULTS | IDENTITY_FAULTS | REFUSAL_FAULTS | DISK_FAULTS

# No faults: with these caps a few files fill every table and batch, and the simulator must still pass.
LOW_CAPS = [
    Fault(f"scan/{path}.java", f"{name} = {value};", f"{name} = {low_value};") for path, name, value, low_value in (
        ("baseline/BaselineTable", "MAX_IDENTITY_MATCHES", "16", 2),
        ("commit/EditBatch", "MAX_EDITS", "4096", 2),
        ("compare/CopyComparer", "MAX_RESULTS_PER_STEP", "4096", 1),
        ("diff/Pass", "MAX_OPEN_LISTINGS", "1024", 1),
        ("diff/PassScheduler", "MAX_NOTIFIED_PASSES", "32", 2),
        ("diff/ReplacementResolver", "MAX_PENDING_SAVES", "32_768", 1),
        ("diff/UnindexedLinks", "MAX_DEFERRED_DIRECTORIES", "32_768", 1),
        ("identity/ChildIndex", "MAX_CACHED_CHILDREN", "1 << 18", 2),
        ("identity/IdentityMatcher", "MAX_EDITS_PER_TRANSACTION", "1024", 1),
        ("watch/DirtyPaths", "MAX_NAMES", "32_768", 2),
        ("watch/DirtyPaths", "MAX_DIRECTORIES", "65_536", 2),
    )
] + [
    # The simulator's one thread cannot wait for the pacing of a bulk commit.
    Fault("scan/commit/EditBatch.java", "isBulk = edits.size() >= MAX_EDITS", "isBulk = false"),
]
