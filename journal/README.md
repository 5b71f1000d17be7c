# Journal

Each file records one design decision: the problem, every option with its numbers, and the wrong guesses. The [manual](../README.md#documentation) describes the product as it is.
[`bugs/`](bugs) has the traces of single bugs, each named after its symptom.

## Phones and the page

- [A phone claimed more than it held](phone-claims.md)
- [A phone's processor time during a backlog](phone-reconnection-profile.md)
- [An edit that reaches two members](edits-through-any-member.md)
- [A phone's edits under two faults](phone-edits-after-restore.md)
- [Offline reads on a phone](phone-offline-reads.md)
- [Fitting 3 million records into a phone's 512 MB](phone-memory.md)
- [Making real phones catch up](phone-speed.md)
- [Month headings, and dates in the search box](timeline-and-search-words.md)
- [Phone pins in pieces](phone-pin-pieces.md)
- [Phones store rows instead of rendered listings](phone-records.md)
- [Phones use any member, and a stolen member cannot pose as another](phones-use-any-member.md)
- [Phones without a network](offline-phones.md)
- [Rules on the page](phone-rules-offline.md)
- [Signing a browser in](browser-login.md)
- [Streaming a delta, and preparing it before a phone asks](phone-delta-streaming.md)
- [Storing a delta without decoding it](phone-delta-storage.md)
- [Where the time goes: phones](where-the-time-goes-phones.md)
- [The first-run page, and opening a file in its program](first-run-and-open.md)
- [The port of a stopped device](stopped-device-port.md)
- [The web page: a million entries, and its load time](web-page.md)
- [The web page: staying on entries while files arrive](web-page-position.md)
- [When a phone's index exceeds its page cache](phone-paging.md)
- [What a phone must not infer](phone-durable-facts.md)
- [Launching a phone that is behind](phone-launch.md)
- [Where the time goes: phones in a real home](where-the-time-goes-home.md)

## Routes and reads

- [A backlog over links with delay and loss](striped-transfer.md)
- [A cache with no index to keep consistent](content-cache.md)
- [Admission chains in the handshake](admission-chains.md)
- [Expelling a stolen device](recovery-key.md)
- [Port mapping without a library](port-mapping.md)
- [Peer connections](peer-transport.md)
- [Read-ahead that does not delay metadata](content-read-ahead.md)
- [Reading from a device that accepts no connection](dial-back.md)
- [Reads and metadata on a saturated link](saturated-links.md)
- [Refusing an unreachable owner within 3 s](refusal-deadline.md)
- [Responses that could mix two contents, or end early](torn-and-resumed-reads.md)
- [Routes below TLS](routes.md)
- [The mount](mount.md)
- [The relay](relay.md)
- [Many small files over a long path](small-files.md)
- [Thread priorities](thread-priorities.md)
- [Thumbnails: which decoder, and how it gets its input](thumbnails.md)
- [Which failed reads the checker accepts](read-failures.md)
- [Bypass links](bypass-links.md)
- [One strength of copy](proved-copies.md)
- [Overload that feeds itself](overload.md)

## Managed volumes

- [Backups](backups.md)
- [Uploads](uploads.md)
- [When a backup's versions expire](backup-expiry.md)
- [Changes of a managed volume: races, refusals and order](managed-changes.md)
- [What a restore can prove](restore-proof.md)

## Scanning and file identity

- [A closed table in place of the matchers](identity-table.md)
- [A crawl on the disk that holds the state](crawl-on-a-slow-disk.md)
- [A disk that blocks](blocked-disks.md)
- [A save that may have been a move](saves-or-moves.md)
- [Annotation components](annotation-components.md)
- [Annotations that landed on unrelated entries](outdated-evidence.md)
- [Capture dates: a library, plus sidecars and names](capture-dates.md)
- [Causal order, and the first 100,000 unused seeds](rare-identity-failures.md)
- [Change notifications](change-notifications.md)
- [Compared copies](compared-copies.md)
- [Excluding a directory](exclusion-mark.md)
- [File identity and deletions](file-identity.md)
- [Full and unreadable disks](full-and-unreadable-disks.md)
- [Letting a NAS sleep](idle-volumes.md)
- [Moves without inode numbers](moves-without-inodes.md)
- [One writer per volume](single-writer.md)
- [Recognizing moved entries](matching-moved-entries.md)
- [Scan speed](scan-speed.md)
- [Suggestions for missing files](suggestions.md)
- [What a volume leaves out](ignored-entries.md)
- [Which disk is this?](which-disk.md)
- [Which files are compared, and what proves separate storage](copy-evidence.md)
- [Writes that change no timestamp](in-place-writes.md)
- [Wrong matches that the disk could have told](identity-fixes.md)
- [Matching in a bounded heap](bounded-matching.md)
- [A marker is no proof of a disk](copied-markers.md)
- [The identity and lifetime of an exclusion](exclusion-identity.md)
- [Suggesting instead of matching](suggesting-instead-of-matching.md)
- [The speed of comparing copies](comparison-speed.md)

## The store, the index and the tree

- [The cost of one entry](cost-of-one-entry.md)
- [Ageing: what grows with the years](ageing.md)
- [An index that is stored whole](stored-index.md)
- [Bugs of the store, folders and commands](store-and-folder-bugs.md)
- [Bytes per change and per record](block-encoding.md)
- [Compacting the index by copying its columns](index-compaction.md)
- [Derived indexes](derived-indexes.md)
- [Evaluating rules and finding copies](rule-evaluation.md)
- [Evidence of a rollback](rollback-evidence.md)
- [Index integrity](index-integrity.md)
- [Leaving programs' files out of rules](clutter.md)
- [Listings on segments](segments.md)
- [Pages and rules at 30 million files](pages-at-scale.md)
- [Salvaged edits](salvaged-edits.md)
- [Sealing index pages into files](sealed-pages.md)
- [Searching and sorting as people type](search.md)
- [Sorted listings that stay current](tree-listings.md)
- [Starting from an image of the index](index-image.md)
- [The index is rebuilt at every start](index-rebuilt-at-start.md)
- [The latency of a page through HTTP](listing-latency.md)
- [The RocksDB store: durability, damage and start-up](rocksdb-store.md)
- [The store is kept twice](mirrored-store.md)
- [Unique names and valid trees from any winners](tree-names.md)
- [What a first crawl writes](store-write-amplification.md)
- [Whole batches or one row per record](storage-layout.md)
- [Rule matches and blocks in the index image](stored-values.md)
- [One policy for background work](background-work.md)
- [Memory that does not grow with the tree](bounded-memory.md)

## Replication

- [A reconnection that is bound by the processor](reconnection-cpu.md)
- [A slow sender uploads its backlog once](upload-once.md)
- [Applying a backlog](apply-speed.md)
- [Bundles: who can read one, and who can write one](bundles.md)
- [From an edit to a peer's listing](edit-latency.md)
- [Not sending what the receiver holds](stripped-transfers.md)
- [Noticing that a peer is back](reconnection.md)
- [Recovering at the speed of the link](recovery-speed.md)
- [State transfer by stored chunks](state-transfer.md)
- [What we keep from CouchDB and Bayou, and where we depart](replication-model.md)
- [The orders of a replaced recovery key](orders-of-a-replaced-key.md)
- [Settling a restore](settling-a-restore.md)
- [What a stolen device can do before its retirement arrives](stolen-device-before-its-retirement.md)

## Tests, reviews and benchmarks

- [What the fixes of 0.5.0 cost together](cost-of-the-fixes-in-0.5.md)
- [hometree against Syncthing 1.30.0 and CouchDB 3.3.1](peer-comparison.md)
- [Independent review](independent-review.md)
- [Intermittent test failures](test-stability.md)
- [Leads of loss or wrong answers](leads.md)
- [Scanners in the simulator, and an oracle that follows files](simulated-files.md)
- [Seed sweeps after the admission chains](checker-sweeps.md)
- [The baseline](baseline.md)
- [The benchmark harness](benchmark-harness.md)
- [The black-box checker, and what it found](black-box-checker.md)
- [The deadlines that the fourth check missed](missed-deadlines.md)
- [The duration of the test suite](test-suite-duration.md)
- [The final check](final-check.md)
- [The full-size check on one machine](full-size-on-one-machine.md)
- [The household on separate machines](separate-machines.md)
- [500 devices](500-devices.md)
- [The review of 0.2.0](review-of-0.2.0.md)
- [The simulator, and what it found](simulator.md)
- [Timing a reconnection as it happens at home](home-benchmark.md)
- [Forwarding a backlog before it is applied](forwarding.md)
- [Pages during a backlog](pages-during-a-backlog.md)
- [Where the time of a reconnection goes](where-the-time-goes.md)
- [Timing the clients](client-timings.md)

## Processes and packaging

- [A computer's heap](device-memory.md)
- [Direct connections through NATs](hole-punching.md)
- [JVM options of `serve`](jvm-options.md)
- [Libraries for the page](page-libraries.md)
- [Memory that a peer controls](memory-bounds.md)
- [Modules and packages](module-layout.md)
- [The structure of a device](structure.md)
- [The figures of versions 0.2.0 and 0.3.0](figures-of-0.2.0.md)
- [One interface for the operating system](platform-interface.md)
- [One scheduler](scheduler.md)
- [An idle device](idle-device.md)
- [Packaging](packaging.md)
- [Start-up time of a command](command-start-up.md)
- [The garbage collector of computers](collector.md)
- [The HTTP layer on the list path](http-api.md)
- [Threads and heap of requests](request-memory.md)
- [What a start costs a phone](cold-start.md)
- [What runs before the first page](process-start-up.md)
- [When the JIT compiles](jit-thresholds.md)
- [Why a stream is silent](congested-paths.md)
- [Windows and macOS](windows-and-macos.md)
