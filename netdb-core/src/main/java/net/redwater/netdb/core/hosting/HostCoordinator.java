package net.redwater.netdb.core.hosting;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one host of a service with its other hosts, through lookups of the service's own record. It reports when the host
 * is superseded, and runs a standby's {@link Republisher} only while no other host keeps the record alive.
 */
final class HostCoordinator implements PublicationListener {
    /**
     * A standby takes over with this fraction of the network's service lifetime left, 40 to 46 s by default: after the last time at which
     * the active host republishes, with 1/11 left, and early enough for a lookup, a publish and a retry. A short-lived record
     * is left to its host for at least half of its life.
     */
    private static final double MIN_TAKEOVER_FRACTION = 0.06;

    static final double MAX_TAKEOVER_FRACTION = 0.07;
    private static final long MIN_TAKEOVER_MILLIS = 2000;

    /** A standby's checks for a record that is gone early are this fraction of the lifetime apart, or up to twice that. */
    private static final double STANDBY_CHECK_FRACTION = 0.06;

    private static final OperationResult READERS_WIDENED =
            new OperationResult.Rejected(RejectionReason.READERS_WIDENED);

    private static final OperationResult KEY_RETIRED =
            new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);

    /** Publishes a record once, subject to {@link #isReadRequired} and {@link #admitPublish}. */
    interface PublishAction {
        void publishRecord(ServiceRecord record, ReaderPolicy policy, Consumer<OperationResult> callback);
    }

    /**
     * The parts of a {@link Publisher} that outlast each of its coordinators.
     *
     * @param pendingPublishes those of this coordinator and of the ones that it has replaced
     */
    record Parts(
            RecordSigner signer,
            ServiceHost host,
            HostedServices services,
            Republisher republisher,
            ScheduleStore.Slot scheduleSlot,
            PublishAction publishAction,
            Cancellable pendingPublishes,
            Supplier<HostCoordinator> latestCoordinator) {}

    private final ClientContext context;
    private final ReaderGuard readers;
    private final PublishAction publishAction;
    private final Cancellable pendingPublishes;
    private final Supplier<HostCoordinator> latestCoordinator;
    private final ServiceHost host;
    private final RecordSigner signer;
    private final HostedServices services;
    private final Republisher republisher;
    private final ScheduleStore.Slot scheduleSlot;
    private final RecordProbe probe;
    private final HostRole role;
    private final ServiceRecord record;
    private final PublicationListener listener;

    private final double takeoverFraction;
    private final Backoff backoff;
    private Cancellable checkTimer = Cancellable.NONE;
    private Cancellable check = Cancellable.NONE;
    private Cancellable checkTicket = Cancellable.NONE;

    /** The monotonic time of the scheduled check, if there is one. */
    private long checkAtMillis = Long.MAX_VALUE;

    private @Nullable Cancellable firstResultTimer;
    private OperationResult missingResult =
            new OperationResult.Unavailable("the standby has neither found a live record nor saved its own yet");

    /** The wall time at which the last record of another host is about to lapse, if one is known. */
    private long takeoverMillis = Long.MAX_VALUE;

    private long reportedVersion;
    private ReaderPolicy policy;

    /** The wall time of the call that permitted a widening. It counts only while {@code policy} is {@link ReaderPolicy#WIDEN}. */
    private long wideningMillis;

    private boolean isWideningInherited;

    /** Whether that call has no result yet. Until then it widens the readers of any record. */
    private boolean isWideningCallPending = true;

    /** Whether that call has waited outside this publisher, whose records may therefore be of later calls. */
    private boolean isWideningOvertaken;

    /** The newest record that the host knew when that call ended. */
    private VersionStamp pinnedStamp = VersionStamp.NONE;

    private boolean blockedByRestriction;
    private boolean stopped;
    private boolean stoppedByRetirement;

    /** Whether the listener has had a result, or has been told that the standby waits. */
    private boolean hasReported;

    /** Whether this host has saved a record since it last yielded to another. */
    private boolean active;

    /** Whether this standby's last check has found another host's record that it must not take over yet. */
    private boolean waitingForOtherHost;

    private long sequenceNumber;

    /** Until this wall time, the replicas still hold any change of readers that this host has not seen. */
    private long readersKnownUntilMillis = Long.MIN_VALUE;

    /** The replaced coordinators of a standby whose first check continues, oldest first. */
    private Queue<HostCoordinator> predecessors = new ArrayDeque<>();

    HostCoordinator(
            ClientContext context,
            Parts parts,
            HostRole role,
            ServiceRecord record,
            ReaderPolicy policy,
            PublicationListener listener) {
        this.context = context;
        signer = parts.signer();
        host = parts.host();
        readers = host.readers;
        pendingPublishes = parts.pendingPublishes();
        latestCoordinator = parts.latestCoordinator();
        services = parts.services();
        republisher = parts.republisher();
        scheduleSlot = parts.scheduleSlot();
        probe = host.probe;
        publishAction = parts.publishAction();
        this.policy = policy;
        wideningMillis = context.environment().clock().getWallTimeMillis();
        this.role = role;
        this.record = record;
        this.listener = listener;

        takeoverFraction = context.environment().random().nextDouble(MIN_TAKEOVER_FRACTION, MAX_TAKEOVER_FRACTION);
        backoff = new Backoff(context.environment().random(), 1000, 24_000);
    }

    /** Replaces {@code previous} and continues its schedule, so that frequent updates of the record postpone no check and no takeover. */
    void start(@Nullable HostCoordinator previous, boolean hasWideningWaited) {
        isWideningOvertaken = isWideningInherited && (hasWideningWaited || signer.hasSigned());
        if (previous != null) {
            if (policy != ReaderPolicy.WIDEN && !record.hasReaderOutside(previous.record)) {
                previous.findPendingWidening().ifPresent(this::continueWidening);
            }
            if (isWideningInherited && previous.findPendingWidening().isPresent()) {
                isWideningOvertaken = previous.isWideningOvertaken;
                pinnedStamp = previous.pinnedStamp;
                isWideningCallPending = previous.isWideningCallPending && previous.wideningMillis == wideningMillis;
            }
            replaceCoordinator(previous);
            takeoverMillis = previous.takeoverMillis;
            active = previous.active;
            waitingForOtherHost = previous.isWaitingForOtherHost();
            readersKnownUntilMillis = previous.readersKnownUntilMillis;
            sequenceNumber = previous.sequenceNumber + 1;
        }
        if (role == HostRole.PRIMARY || republisher.isRunning()) {
            startPublishing();
            scheduleStandbyCheck();
            if (role == HostRole.STANDBY && previous != null && previous.checkAtMillis < checkAtMillis) {
                scheduleCheck(previous.checkAtMillis - context.getMonotonicMillis());
            }
            return;
        }
        startWaiting();
        checkRecord(hasFailed -> {});
    }

    /** Like {@link #start} for a record that this router has hosted before. Without a stored schedule, it waits for the {@link PublishWindow}. */
    void resume() {
        if (tryResume()) {
            return;
        }
        if (role == HostRole.PRIMARY) {
            startPublishing(republisher::startAfterHostEvent);
        } else {
            startWaiting();
            checkInWindow();
        }
    }

    private void startWaiting() {
        // Even if every check fails, a record that is live now has lapsed by then.
        takeoverMillis = Math.min(takeoverMillis, getWallTimeMillis() + getLifetimeMillis());
        // The first result may take a check and a publish, but has the timeout of one call.
        firstResultTimer = context.schedule(OperationGuard.CALL_TIMEOUT_MILLIS, this::reportMissingResult);
    }

    /**
     * Continues the stored schedule in place of {@link #start}, so that no lookup or publish shows the time of this call (R12). Returns
     * false if there is none for the newest version that this router knows, or if a publish would be rejected.
     */
    private boolean tryResume() {
        if (policy == ReaderPolicy.WIDEN || host.isKeyRetired() || readers.isWidenedBy(record.authorizedClients())) {
            return false;
        }
        VersionStamp knownStamp =
                probe.findKnownVersion(signer.getLastVersion()).stamp();
        SavedVersion save = SavedVersion.load(context, scheduleSlot, record);
        if (save != null && save.getRecord().getStamp().equals(knownStamp) && host.term.isOwnStamp(knownStamp)) {
            active = true;
            host.resumeTerm(save.getRecord(), record);
            host.repair.recordSave(save.getRecord(), save.getResult());
            republisher.resume(createPublication(), save);
            if (role == HostRole.STANDBY) {
                scheduleCheck(drawDelayMillis(0, STANDBY_CHECK_FRACTION));
            }
            return true;
        }
        ByteReader waitPayload = scheduleSlot.findPayload(ScheduleStore.Kind.OTHER_HOSTS_RECORD, record);
        if (role == HostRole.PRIMARY
                || waitPayload == null
                || !VersionStamp.read(waitPayload).equals(knownStamp)) {
            return false;
        }
        startWaiting();
        resumeWaiting(new RecordProbe.Version(knownStamp, waitPayload.readLong(), waitPayload.readLong(), null));
        return true;
    }

    /** Only a verified clock tells whether the takeover is due. */
    private void resumeWaiting(RecordProbe.Version version) {
        long remainingMillis = computeTakeoverMillis(version) - getWallTimeMillis();
        if (!context.environment().clock().isVerified() && getWallTimeMillis() < takeoverMillis) {
            checkTimer = context.schedule(services.getClockPollIntervalMillis(), () -> resumeWaiting(version));
        } else if (remainingMillis > 0) {
            takeoverMillis = computeTakeoverMillis(version);
            waitingForOtherHost = true;
            scheduleCheck(Math.min(remainingMillis, drawDelayMillis(0, STANDBY_CHECK_FRACTION)));
            deferToOtherHost(version);
        } else {
            checkInWindow();
        }
    }

    /** Ends the checks. The republisher is left to the caller, which may hand it to another coordinator. */
    void stop() {
        while (!predecessors.isEmpty()) {
            predecessors.remove().stop();
        }
        endChecks();
    }

    private void endChecks() {
        stopped = true;
        checkTimer.cancel();
        cancelCheck();
        reportMissingResult();
    }

    /** If each update of a standby cancelled the check of the one before, a stream of updates would prevent the takeover. */
    private void replaceCoordinator(HostCoordinator previous) {
        if (role == HostRole.PRIMARY) {
            previous.stop();
            return;
        }
        predecessors = previous.predecessors;
        previous.predecessors = new ArrayDeque<>(0);
        while (!predecessors.isEmpty() && predecessors.element().hasReported) {
            predecessors.remove().stop();
        }
        if (previous.firstResultTimer == null) {
            previous.endChecks();
        } else {
            previous.stopped = true;
            previous.checkTimer.cancel();
            predecessors.add(previous);
        }
    }

    /** Takes over the unused permission of a call at {@code callWallMillis}, whose record had all readers of this one. */
    void continueWidening(long callWallMillis) {
        policy = ReaderPolicy.WIDEN;
        wideningMillis = callWallMillis;
        isWideningInherited = true;
        isWideningCallPending = false;
    }

    /** Returns the wall time of the call whose permission to widen the readers has not ended. */
    OptionalLong findPendingWidening() {
        return policy == ReaderPolicy.WIDEN && !stopped ? OptionalLong.of(wideningMillis) : OptionalLong.empty();
    }

    HostRole getRole() {
        return role;
    }

    boolean isWaitingForOtherHost() {
        return waitingForOtherHost && !stopped;
    }

    boolean isBlockedByRestriction() {
        return blockedByRestriction && !stopped;
    }

    @Override
    public void handleResult(OperationResult result) {
        if (result.equals(Publish.CANCELLED) && (hasReported || !stopped)) {
            // No caller waits for this result, or the cause of the cancellation is reported in its place.
            return;
        }
        recordReport();
        if (policy == ReaderPolicy.WIDEN
                && latestCoordinator.get().wideningMillis == wideningMillis
                && latestCoordinator.get().isWideningCallPending) {
            latestCoordinator.get().isWideningCallPending = false;
            latestCoordinator.get().pinnedStamp = probe.getSeenStamp();
        }
        if (result.getServedRecord() != null) {
            // As for overlapping publishes, the save of a later record ends the earlier calls.
            Queue<HostCoordinator> replaced = latestCoordinator.get().predecessors;
            while (!replaced.isEmpty() && replaced.element().sequenceNumber < sequenceNumber) {
                replaced.remove().endWithResult(result);
            }
            HostCoordinator latest = latestCoordinator.get();
            latest.readersKnownUntilMillis = getWallTimeMillis() + getLifetimeMillis();
            if (policy == ReaderPolicy.WIDEN && latest.isWideningInherited && latest.wideningMillis == wideningMillis) {
                latest.policy = ReaderPolicy.KEEP_RESTRICTION;
            }
            active = true;
            policy = ReaderPolicy.KEEP_RESTRICTION;
            blockedByRestriction = false;
        }
        if (!stopped && result.equals(KEY_RETIRED)) {
            stoppedByRetirement = true;
            // Otherwise the retired key would return whenever the newer delegation's record lapses.
            stop();
            republisher.stop();
        } else if (!stopped && result.equals(READERS_WIDENED)) {
            blockedByRestriction = true;
            if (role == HostRole.STANDBY) {
                // Its checks tell when it may publish. A retry could supersede the active host instead.
                republisher.stop();
                takeoverMillis = Long.MAX_VALUE;
                reportedVersion = 0;
            }
        }
        listener.handleResult(result);
        if (latestCoordinator.get().stoppedByRetirement && !result.equals(KEY_RETIRED)) {
            // The late result of an earlier call would otherwise stay the host's status for good.
            latestCoordinator.get().listener.handleResult(KEY_RETIRED);
        }
        warnOfDelegationExpiry(result);
    }

    /** It confirms no readers, since no replica was asked. */
    @Override
    public void handleRetainedResult(OperationResult result) {
        recordReport();
        listener.handleRetainedResult(result);
        warnOfDelegationExpiry(result);
    }

    private void warnOfDelegationExpiry(OperationResult result) {
        SignedRecord saved = result.getServedRecord();
        Delegation delegation = saved == null ? null : saved.getHeader().delegation();
        if (saved != null
                && delegation != null
                && saved.getHeader().expiresAtMillis() == delegation.getExpiresAtMillis()) {
            // No later version can last longer, so the warning for an overdue publish would come only seconds before
            // the lapse.
            listener.handleLapseWarning(delegation.getExpiresAtMillis());
        }
    }

    @Override
    public void handleLapseWarning(long expiresAtMillis) {
        listener.handleLapseWarning(expiresAtMillis);
    }

    private void endWithResult(OperationResult result) {
        if (!hasReported) {
            recordReport();
            listener.handleResult(result);
        }
        endChecks();
    }

    private void checkInWindow() {
        cancelCheck();
        PublishWindow.Ticket ticket = services.getWindow()
                .submitOperation(takeoverMillis - getWallTimeMillis(), permit -> checkRecord(permit::finishOperation));
        checkTicket = ticket::cancel;
    }

    /** {@code endCallback} learns whether the lookup has failed. */
    private void checkRecord(Consumer<Boolean> endCallback) {
        checkAtMillis = Long.MAX_VALUE;
        check = probe.findNewestVersion(
                version -> {
                    endCallback.accept(false);
                    handleVersion(version);
                },
                (failure, readVersion) -> {
                    endCallback.accept(true);
                    handleFailedCheck(failure);
                });
    }

    private void cancelCheck() {
        check.cancel();
        checkTicket.cancel();
    }

    /** Handles a standby's check. */
    private void handleVersion(RecordProbe.Version version) {
        backoff.reset();
        if (host.isKeyRetired()) {
            handleResult(KEY_RETIRED);
            return;
        }
        boolean superseded = host.term.isOtherHostsStamp(version.stamp());
        takeoverMillis = superseded ? computeTakeoverMillis(version) : Long.MAX_VALUE;
        boolean waiting = superseded && getWallTimeMillis() < takeoverMillis;
        waitingForOtherHost = waiting;
        if (waiting && !stopped) {
            pendingPublishes.cancel();
        }
        if (waiting || isWideningRevokedBy(version)) {
            // By the takeover, the permission could readmit a client that was removed after it was given.
            policy = ReaderPolicy.KEEP_RESTRICTION;
        }
        blockedByRestriction = !confirmReaders(version)
                || (policy == ReaderPolicy.KEEP_RESTRICTION && readers.isWidenedBy(record.authorizedClients()));
        if (blockedByRestriction) {
            handleResult(READERS_WIDENED);
        } else if (waiting) {
            deferToOtherHost(version);
        } else if (superseded || !republisher.isRunning()) {
            startPublishing();
        }
        scheduleStandbyCheck();
    }

    /** Returns false if the network may have deleted the removal of a client before this host could see it, and the call permits no widening. */
    private boolean confirmReaders(RecordProbe.Version version) {
        long nowMillis = getWallTimeMillis();
        SignedRecord shownRecord = version.record();
        boolean areReadersKnown = nowMillis < readersKnownUntilMillis
                || !readers.isRestricted()
                // After a lapse, the replicas show the last record as a retirement. An empty withdrawal names no
                // readers.
                || (shownRecord != null && shownRecord.getBody().length > 0);
        if (areReadersKnown) {
            readersKnownUntilMillis = nowMillis + getLifetimeMillis();
        }
        return areReadersKnown || policy == ReaderPolicy.WIDEN;
    }

    private long computeTakeoverMillis(RecordProbe.Version version) {
        if (!record.entryPoints().isEmpty() && probe.lacksEntryPoints(version)) {
            return 0;
        }
        long marginMillis = Math.max(MIN_TAKEOVER_MILLIS, (long) (getLifetimeMillis() * takeoverFraction));
        return version.lapseAtMillis() - Math.min(marginMillis, version.lifetimeMillis() / 2);
    }

    /** From the takeover time on, the retries of a publish report the failure, and sign as soon as a lookup permits it. */
    private void handleFailedCheck(OperationResult failure) {
        missingResult = failure instanceof OperationResult.Busy ? failure : missingResult;
        if (getWallTimeMillis() >= takeoverMillis) {
            startPublishing();
        }
        scheduleCheck(Math.min(backoff.generateDelayMillis(), takeoverMillis - getWallTimeMillis()));
    }

    /**
     * Returns whether another host may have excluded one of the readers since the start of the call that permitted the widening, which has ended
     * (T4). A record precedes that call if the host knew it by the call's end, or if it is dated earlier on every clock.
     */
    private boolean isWideningRevokedBy(RecordProbe.Version version) {
        SignedRecord shownRecord = version.record();
        return isRetryingWidening()
                && shownRecord != null
                && (isWideningOvertaken
                        || !(host.term.isOwnStamp(version.stamp())
                                || version.stamp().equals(pinnedStamp)))
                && shownRecord.getHeader().publishTimeMillis()
                        > wideningMillis - context.network().parameters().maxClockSkewMillis()
                && readers.isRecordWidenedBy(shownRecord, record.authorizedClients());
    }

    private boolean isRetryingWidening() {
        return policy == ReaderPolicy.WIDEN && !isWideningCallPending;
    }

    /** The claim of a standby, or of a widening that is retried after its call, would depose a host that the call must not supersede. */
    boolean isReadRequired() {
        return role == HostRole.STANDBY || isRetryingWidening();
    }

    /** Returns whether a publish may supersede {@code version}. If a standby's may not, that counts as one of its checks. */
    boolean admitPublish(RecordProbe.Version version) {
        republisher.handleLiveRecord(version.lapseAtMillis(), version.lifetimeMillis());
        if (isWideningRevokedBy(version)) {
            policy = ReaderPolicy.KEEP_RESTRICTION;
            handleResult(READERS_WIDENED);
            return false;
        }
        if (role == HostRole.PRIMARY) {
            handlePublishCheck(version);
            return true;
        }
        if (confirmReaders(version)
                && (!host.term.isOtherHostsStamp(version.stamp())
                        || getWallTimeMillis() >= computeTakeoverMillis(version))) {
            return true;
        }
        if (!stopped) {
            cancelCheck();
            handleVersion(version);
        }
        return false;
    }

    /** A primary learns of another host only from the replies to its publishes. One that carries its entry points has not superseded it. */
    private void handlePublishCheck(RecordProbe.Version version) {
        SignedRecord shownRecord = version.record();
        if (!stopped
                && signer.hasSigned()
                && signer.isSupersededBy(version.stamp())
                && !host.isKeyRetired()
                && getWallTimeMillis() < version.lapseAtMillis()
                && version.stamp().version() != reportedVersion
                && (shownRecord == null
                        || !host.otherHosts.isSharedRecord(
                                shownRecord, active && !republisher.hasLapsed() ? record : null))) {
            reportedVersion = version.stamp().version();
            listener.handleOtherHost(reportedVersion, version.lapseAtMillis(), true);
        }
    }

    private void deferToOtherHost(RecordProbe.Version version) {
        boolean wasPublishing = !stopped && active && republisher.isRunning();
        active = false;
        if (!stopped) {
            republisher.stop();
        }
        RejectionReason reason = host.findRejection(record);
        if (reason != null) {
            // The operator must learn before the takeover that it would fail.
            handleResult(new OperationResult.Rejected(reason));
        } else if (version.stamp().version() != reportedVersion) {
            reportedVersion = version.stamp().version();
            saveWaitingState(version);
            boolean isFirstReport = !hasReported;
            recordReport();
            listener.handleOtherHost(reportedVersion, version.lapseAtMillis(), wasPublishing);
            if (wasPublishing && isFirstReport) {
                // The caller of an update or a demotion needs a result, which being superseded is not.
                listener.handleOtherHost(reportedVersion, version.lapseAtMillis(), false);
            }
        }
    }

    private void saveWaitingState(RecordProbe.Version version) {
        if (!stopped) {
            ByteWriter writer = new ByteWriter();
            version.stamp().write(writer);
            writer.writeLong(version.lapseAtMillis()).writeLong(version.lifetimeMillis());
            scheduleSlot.savePayload(
                    ScheduleStore.Kind.OTHER_HOSTS_RECORD,
                    record,
                    computeTakeoverMillis(version),
                    writer.toByteArray());
        }
    }

    private Republisher.Publication createPublication() {
        return new Republisher.Publication(
                () -> record, (body, callback) -> publishAction.publishRecord(record, policy, callback), this);
    }

    private void startPublishing() {
        startPublishing(republisher::start);
    }

    private void startPublishing(Consumer<Republisher.Publication> starter) {
        HostCoordinator latest = latestCoordinator.get();
        if (latest.stopped) {
            return;
        }
        latest.takeoverMillis = Long.MAX_VALUE;
        latest.reportedVersion = 0;
        latest.waitingForOtherHost = false;
        boolean wasRunning = republisher.isRunning();
        starter.accept(latest.createPublication());
        if (!wasRunning) {
            // The publishes may fail without any lookup, and the live record may be another host's or an earlier
            // process's.
            RecordProbe.Version version = probe.findKnownVersion(signer.getLastVersion());
            republisher.handleLiveRecord(version.lapseAtMillis(), version.lifetimeMillis());
        }
    }

    private void reportMissingResult() {
        if (firstResultTimer != null) {
            handleResult(missingResult);
        }
    }

    private void recordReport() {
        hasReported = true;
        if (firstResultTimer != null) {
            firstResultTimer.cancel();
            firstResultTimer = null;
        }
    }

    private void scheduleStandbyCheck() {
        if (role == HostRole.STANDBY) {
            long delayMillis = drawDelayMillis(STANDBY_CHECK_FRACTION, 2 * STANDBY_CHECK_FRACTION);
            scheduleCheck(Math.min(delayMillis, takeoverMillis - getWallTimeMillis()));
        }
    }

    private void scheduleCheck(long delayMillis) {
        checkTimer.cancel();
        if (!stopped) {
            checkAtMillis = context.getMonotonicMillis() + delayMillis;
            checkTimer = context.schedule(delayMillis, this::checkInWindow);
        }
    }

    private long drawDelayMillis(double minFraction, double maxFraction) {
        return (long) (getLifetimeMillis() * context.environment().random().nextDouble(minFraction, maxFraction));
    }

    private long getWallTimeMillis() {
        return context.environment().clock().getWallTimeMillis();
    }

    private long getLifetimeMillis() {
        return context.network().parameters().serviceLifetimeMillis();
    }
}
