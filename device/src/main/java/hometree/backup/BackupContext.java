package hometree.backup;

import hometree.content.ContentService;
import hometree.managed.ManagedDirectory;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.scan.VolumeManager;
import hometree.tree.service.Tree;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the backups of one device work with.
 *
 * @param directories returns the directory of a managed volume while it is attached here
 * @param isWithdrawn whether a file is no longer shared, so that its copies are private
 * @param isReady whether the replica is complete and accepts changes
 * @param isMetered whether transfers that nobody waits for are held
 * @param volumes those that are attached here
 */
public record BackupContext(
    Replica replica,
    Tree tree,
    ContentService content,
    Function<Id, @Nullable ManagedDirectory> directories,
    Predicate<Id> isWithdrawn,
    BooleanSupplier isReady,
    BooleanSupplier isMetered,
    VolumeManager volumes,
    Scheduler scheduler,
    InstantSource clock) {}
