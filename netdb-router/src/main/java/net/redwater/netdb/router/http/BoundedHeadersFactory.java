package net.redwater.netdb.router.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the number of a request's headers. The decoder limits only their bytes, and a 2-byte header takes about 100 of the heap. */
final class BoundedHeadersFactory implements HttpHeadersFactory {
    static final int MAX_HEADER_COUNT = 100;

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders() {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_HEADER_COUNT) {
                    throw new TooLongHttpHeaderException("request has more than " + MAX_HEADER_COUNT + " headers");
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}
