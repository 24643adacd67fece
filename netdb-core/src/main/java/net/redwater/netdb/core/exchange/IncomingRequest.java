package net.redwater.netdb.core.exchange;

import java.util.Arrays;
import java.util.function.Consumer;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/** A decrypted query, to be answered at most once, immediately or later. */
public interface IncomingRequest {
    /** Returns the datagram's source, which proves no role: it may be a last relay's, or spoofed unless an upload has arrived. */
    Endpoint getSource();

    /** Returns whether a bridge has forwarded the query, so that {@link #getSource} says nothing about its sender. */
    default boolean isBridged() {
        return false;
    }

    /** Returns the public key whose holder has encrypted this query. */
    byte[] getSessionKey();

    /** Returns whether {@code floodfill} has encrypted this query with its own key. The source shows nothing: a NAT may rewrite it. */
    default boolean isSentBy(Contact floodfill) {
        return Arrays.equals(floodfill.encryptionKey(), getSessionKey());
    }

    /** Returns the plaintext, starting with its request type byte. */
    byte[] getPayload();

    /** Returns the priority that the sender claims. */
    Priority getPriority();

    /** Returns the fields that came with the payload. */
    Extensions getExtensions();

    /** Sets the fields of the reply. They count toward the size limit of its payload, with 2 further bytes. */
    void setReplyExtensions(Extensions extensions);

    /**
     * Asks the bandwidth share of the request's type, which is divided fairly per {@code key} and per source. If this
     * returns false, the query has been refused with BUSY. A reply without this call is admitted by its source alone.
     */
    boolean requestAdmission(long key);

    /**
     * Answers the query. {@code payload} must keep the reply within 3 times the query's size (R13), which 100 bytes
     * always do; anything larger belongs in {@code attachment}.
     */
    void reply(byte[] payload, byte @Nullable [] attachment);

    /**
     * Sends an empty reply that offers an attachment expected in {@code delayMillis}, which a later {@link #reply} with
     * an empty payload supplies. The pull arrives meanwhile, so the attachment costs no round trip of its own.
     */
    void announceAttachment(long delayMillis);

    /** Answers with a reply that does not count toward the completion rules. Under overload it may be omitted. */
    void refuse(byte[] payload);

    /** Refuses with a BUSY datagram that names this query's key as the cause of the overload. */
    void shedHotKeyQuery();

    /** Returns whether the fan-out has chosen to send the upload to every target, so that none has to pass it on. */
    boolean isUploadSentToAll();

    /**
     * Asks for the request's upload. {@code callback} runs at most once, and never after the query is answered. It runs
     * within this call if the query has carried the upload.
     */
    void requestUpload(Consumer<byte[]> callback);
}
