package net.redwater.netdb.router;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.runtime.AsyncLogger;
import net.redwater.netdb.router.runtime.EventLoops;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.RouterScheduler;
import net.redwater.netdb.router.runtime.SystemClock;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.CorruptionCheck;
import net.redwater.netdb.router.storage.ErasableStorage;
import net.redwater.netdb.router.storage.MirroredRow;
import net.redwater.netdb.router.storage.PageSize;
import net.redwater.netdb.router.storage.RollbackDetector;
import net.redwater.netdb.router.storage.RowChecksums;
import net.redwater.netdb.router.storage.SplitStorage;
import net.redwater.netdb.router.storage.SqliteDatabase;
import net.redwater.netdb.router.storage.StorageMonitor;
import org.slf4j.Logger;

/** What one deployed router holds in the operating system: its directory lock, databases, thread and socket. */
final class RouterResources implements AutoCloseable {
    private static final Logger LOG = AsyncLogger.getLogger(RouterResources.class);
    private static final String RECORD_FILE = "records.db";
    private static final int MAX_QUEUED_WRITE_BYTES = 8 << 20;

    /** Holds the responses of one first hop during a pause of 200 ms. Each that is lost costs a whole further lookup. */
    private static final int BUFFER_BYTES_PER_FIRST_HOP = 256 << 10;

    private static final long CORE_NAMESPACE = 0;
    private static final long REGISTRY_NAMESPACE = 1;
    private static final long PROBE_NAMESPACE = 2;

    /** The most recently opened comes first, which is the order to close them in. */
    private final Deque<AutoCloseable> openResources = new ArrayDeque<>();

    private final DataDirectory directory;
    private final Path directoryPath;
    private final RouterLoop loop;
    private final RouterScheduler scheduler;
    private final UdpSocket socket;
    private final SqliteDatabase recordDatabase;
    private final SqliteDatabase stateDatabase;
    private final ErasableStorage coreStateStorage;
    private final boolean firstStart;
    private final StorageMonitor recordStorage;
    private final StorageMonitor stateStorage;
    private final RollbackDetector registryStorage;
    private final boolean hadRegistrations;
    private final MirroredRow optionsMirror;
    private final RestoreDetector restoreDetector;

    RouterResources(DataDirectory directory, Endpoint udpListen, int firstHopCount) throws IOException {
        this.directory = directory;
        try {
            addResource(directory.acquireLock());
            CorruptionCheck.renameIfCorrupt(directory.prepareDatabaseFile(RECORD_FILE));
            PageSize.convertFile(directory.prepareDatabaseFile(RECORD_FILE));
            recordDatabase = addResource(
                    SqliteDatabase.open(directory.prepareDatabaseFile(RECORD_FILE), MAX_QUEUED_WRITE_BYTES));
            Path stateFile = directory.prepareDatabaseFile("state.db");
            directoryPath = stateFile.resolveSibling(".");
            firstStart = directory.hasFirstStartMarker();
            restoreDetector = addResource(new RestoreDetector(stateFile.resolveSibling("last-stop"), firstStart));
            RowChecksums.repairRows(stateFile, this::handleLostRow);
            PageSize.convertFile(stateFile);
            stateDatabase = addResource(SqliteDatabase.open(stateFile, MAX_QUEUED_WRITE_BYTES));
            stateDatabase.purgeDeletedData();
            loop = addResource(new EventLoops(1)).getLoop(0);
            scheduler = addResource(loop.createScheduler());
            recordStorage = createMonitor(recordDatabase, recordDatabase.createStorage(CORE_NAMESPACE, scheduler));
            coreStateStorage = stateDatabase.createStorage(CORE_NAMESPACE, scheduler);
            stateStorage = createMonitor(stateDatabase, coreStateStorage);
            registryStorage = new RollbackDetector(stateDatabase, REGISTRY_NAMESPACE, scheduler, directoryPath);
            hadRegistrations = registryStorage.hasChanges();
            optionsMirror = new MirroredRow(
                    stateDatabase,
                    REGISTRY_NAMESPACE,
                    scheduler,
                    "router-options",
                    stateFile.resolveSibling("options.changes"));
            socket = addResource(loop.bind(udpListen, firstHopCount * BUFFER_BYTES_PER_FIRST_HOP));
        } catch (IOException | RuntimeException exception) {
            close();
            throw exception;
        }
    }

    boolean isFirstStart() {
        return firstStart;
    }

    /** A marker that remains is ignored beside a {@code records.db} with a table, and the next run deletes it. */
    void deleteFirstStartMarker() {
        try {
            directory.deleteFirstStartMarker();
        } catch (IOException exception) {
            LOG.error("Cannot delete the first-start marker in {}", directoryPath, exception);
        }
    }

    RouterScheduler getScheduler() {
        return scheduler;
    }

    UdpSocket getSocket() {
        return socket;
    }

    Environment createEnvironment() {
        Storage storage = new SplitStorage(recordStorage, stateStorage);
        return new Environment(
                SystemClock.INSTANCE, scheduler, loop.getRandom(), loop.getCrypto(), socket, storage, new Metrics());
    }

    RegistrationStore createRegistrationStore() {
        return new RegistrationStore(
                registryStorage, loop.getCrypto(), () -> RollbackDetector.reportLoss(directoryPath));
    }

    void recordStoredVersion(long version) {
        restoreDetector.recordStoredVersion(version);
    }

    PublishObserver createOwnPublishObserver() {
        return restoreDetector.createObserver();
    }

    PublishObserver createRunMarkerObserver() {
        return restoreDetector.createRunMarkerObserver();
    }

    /** Returns whether the router's record in the network must be passed to {@link #handlePreviousRecord} before it is replaced. */
    boolean needsPreviousRecord() {
        return hadRegistrations && restoreDetector.hasPreviousVersion();
    }

    /** Reports a restore of the whole directory, if a service was ever registered in it. */
    void handlePreviousRecord(OperationResult result) {
        if (hadRegistrations && restoreDetector.isRestoreProven(result)) {
            registryStorage.reportRestore();
        }
    }

    void handlePreviousRunMarker(OperationResult result) {
        restoreDetector.handlePreviousRunMarker(result);
        handlePreviousRecord(result);
    }

    MirroredRow getOptionsMirror() {
        return optionsMirror;
    }

    /** Reports whether the registrations and the restrictions of readers are durable. Runs on the loop. */
    void flushServiceState(Storage.WriteCallback callback) {
        registryStorage.flush(RegistrationStore.TABLE, durable -> {
            if (durable) {
                coreStateStorage.flush(Storage.Table.RESTRICTIONS, callback);
            } else {
                callback.handleCompletion(false);
            }
        });
    }

    /** Returns what is wrong with the data directory, as sentences for the operator. Runs on the loop. */
    List<String> findProblems() {
        List<String> problems = new ArrayList<>();
        if (stateStorage.isFailing() || stateDatabase.isFailingOrStalled()) {
            problems.add(
                    "Lookups fail, because state.db cannot be written. Free disk space, or see the log for the cause.");
        } else if (stateDatabase.isPurgeFailing()) {
            problems.add(
                    "Keys of withdrawn services may remain in state.db. Free disk space, or end the process that reads the file.");
        }
        if (recordStorage.isFailing() || recordDatabase.isFailingOrStalled()) {
            problems.add(
                    "Stores are refused, because records.db cannot be written. Free disk space, or see the log for the cause.");
        }
        registryStorage.findProblem().ifPresent(problems::add);
        return problems;
    }

    @Override
    public synchronized void close() {
        while (!openResources.isEmpty()) {
            try {
                openResources.pop().close();
            } catch (Exception exception) {
                LOG.warn("Cannot release a resource of the router", exception);
            }
        }
        AsyncLogger.flushMessages();
    }

    /** The network or a file beside the database restores every other row. */
    private void handleLostRow(long namespace, String tableName) throws IOException {
        Storage.Table serviceTable =
                namespace == REGISTRY_NAMESPACE ? RegistrationStore.TABLE : Storage.Table.RESTRICTIONS;
        if (tableName.equals(serviceTable.name())) {
            RollbackDetector.reportLoss(directoryPath);
        }
    }

    private StorageMonitor createMonitor(SqliteDatabase database, Storage storage) {
        return new StorageMonitor(storage, database.createStorage(PROBE_NAMESPACE, scheduler), scheduler);
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        openResources.push(resource);
        return resource;
    }
}
