package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The cleartext fields of an exchange's datagrams that a bridge reads and rewrites. All methods throw {@link MalformedMessageException}. */
public final class BridgedDatagrams {
    private BridgedDatagrams() {}

    public static int readQueryId(byte[] datagram) {
        return DatagramType.createReader(datagram).readInt();
    }

    /** Returns {@code datagram} with {@code queryId}, with its address token XORed with {@code tokenMask}, and a query marked as bridged. */
    public static byte[] rewriteDatagram(byte[] datagram, int queryId, long tokenMask) {
        DatagramType type = DatagramType.of(datagram);
        switch (type) {
            case QUERY -> {
                QueryDatagram query = QueryDatagram.decode(datagram);
                return new QueryDatagram(
                                queryId,
                                query.ephemeralKey(),
                                query.priority(),
                                query.flags() | QueryDatagram.BRIDGED_FLAG,
                                query.nonce(),
                                maskToken(query.token(), tokenMask),
                                query.maskedSecret(),
                                query.sealedPayload(),
                                query.upload())
                        .encode();
            }
            case REPLY -> {
                ReplyDatagram reply = ReplyDatagram.decode(datagram);
                return new ReplyDatagram(
                                queryId,
                                reply.flags(),
                                reply.attachmentDelayMillis(),
                                maskToken(reply.token(), tokenMask),
                                reply.ciphertext(),
                                reply.attachment())
                        .encode();
            }
            case PULL, UPLOAD_REQUEST -> {
                FragmentRequest request = FragmentRequest.decode(datagram);
                return new FragmentRequest(queryId, maskToken(request.token(), tokenMask), request.fragmentMask())
                        .encode(type);
            }
            case UPLOAD, ATTACHMENT -> {
                BlobFragment fragment = BlobFragment.decode(datagram);
                long token = maskToken(fragment.token(), tokenMask);
                return new BlobFragment(queryId, token, fragment.index(), fragment.count(), fragment.data())
                        .encode(type);
            }
            case BUSY -> {
                BusyDatagram busy = BusyDatagram.decode(datagram);
                return new BusyDatagram(queryId, busy.retryAfterMillis(), busy.hotKey()).encode();
            }
            default ->
                throw new MalformedMessageException("datagram type is " + type + ", expected one of an exchange");
        }
    }

    /** {@link AddressTokens#NONE} selects the padding of a query, so nothing is mapped from or to it. */
    private static long maskToken(long token, long mask) {
        return token == AddressTokens.NONE || token == mask ? token : token ^ mask;
    }
}
