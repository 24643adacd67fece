package net.redwater.netdb.testbed.hostile;

import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.testbed.history.DecoratedTunnelPool;

/** A field that the testbed adds to every audit. It gives the evasive {@link MisbehaviorMode modes} an oracle that no real floodfill has. */
public final class AuditMark {
    private static final int TAG = 250;
    private static final Extensions EXTENSIONS = Extensions.NONE.withField(TAG, new byte[0]);

    private AuditMark() {}

    public static TunnelPool markRequests(TunnelPool pool) {
        return new DecoratedTunnelPool(
                pool, tunnel -> (request, callback) -> tunnel.send(request.withExtensions(EXTENSIONS), callback));
    }

    static boolean isMarked(IncomingRequest request) {
        return request.getExtensions().findField(TAG) != null;
    }
}
