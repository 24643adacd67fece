package net.redwater.netdb.testbed.history;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;

/** Signed records of one service, for synthetic histories. A record's version is its publish time. */
public final class SyntheticRecords {
    public static final CryptoSuite CRYPTO = new StandardCryptoSuite();
    public static final NetworkParameters PARAMETERS = NetworkParameters.createDefault(1);
    public static final KeyId KEY = KeyId.ofService(0);
    public static final long START_MICROS = 1_900_000_000_000_000L;

    private static final ServiceIdentity OWNER = ServiceIdentity.derive(CRYPTO, new byte[32]);

    private SyntheticRecords() {}

    public static ServiceRecord createBody(long version) {
        return new ServiceRecord(
                List.of(new EntryPoint(new RecordKey(1, 2, 3, version), 7, version + 600_000)), Map.of());
    }

    public static SignedRecord createRecord(long version) {
        return createRecord(version, version);
    }

    public static SignedRecord createRecord(long version, long publishTimeMillis) {
        byte[] body = createBody(version).encode();
        return SignedRecord.sign(CRYPTO, PARAMETERS, OWNER, version, publishTimeMillis, body);
    }

    public static OperationResult createFound(long version, boolean confirmed) {
        return new OperationResult.Found(createRecord(version), createBody(version), confirmed);
    }

    /** Records a publish that is saved at once. */
    public static void recordSave(RouterRecorder recorder, KeyId key, long version, boolean confirmed) {
        recorder.recordPublish(key, version * 1000, createBody(version), (versionListener, callback) -> {
            versionListener.handleSignature(createRecord(version));
            callback.accept(new OperationResult.Saved(createRecord(version), confirmed));
        });
    }

    public static void recordSentBytes(RouterRecorder recorder, int byteCount) {
        recorder.getTrafficLog().updateTime();
        recorder.getTrafficLog().addAmount(TrafficCounter.TOTAL_BYTES, byteCount);
    }
}
