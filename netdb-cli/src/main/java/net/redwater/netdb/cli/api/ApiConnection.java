package net.redwater.netdb.cli.api;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.http.ServerProof;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to the HTTP API, on which the server must prove that it is the router before it gets the token or a
 * request. Any local process can hold the port while the router is down. The JDK's HTTP clients cannot be used, because
 * they may send a request on another connection than the previous one.
 */
final class ApiConnection implements Closeable {
    /** The router ends every operation within 10 s, so this expires only if its process is frozen. */
    static final int TIMEOUT_MILLIS = 15_000;

    private static final String AUTHENTICATION_FAILURE =
            "the server failed authentication, so the request was not sent: it is"
                    + " another program, a forwarded port, or a router that is frozen, older than 0.2.0 or has another api.token";

    /** Bounds the memory that an unauthenticated server can make the command allocate. */
    private static final Http1Config HTTP_CONFIG =
            Http1Config.custom().setMaxLineLength(4096).setMaxHeaderCount(64).build();

    /** A configured proxy must never see the token, a private key or an address. */
    private final Socket socket = new Socket(Proxy.NO_PROXY);

    private final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(HTTP_CONFIG);
    private final Endpoint server;
    private final String token;
    private boolean authenticated;

    ApiConnection(Endpoint server, String token) {
        this.server = server;
        this.token = token;
    }

    /** Connects, authenticates the server, sends one request and returns the response's JSON body. Call it once. */
    InputStream sendRequest(String method, String path, byte @Nullable [] json, int readTimeoutMillis)
            throws IOException {
        writeRequest(method, path, json);
        socket.setSoTimeout(readTimeoutMillis);
        return readResponse();
    }

    /** The first call connects and authenticates the server. After a failure the connection must not be used. */
    void writeRequest(String method, String path, byte @Nullable [] json) throws IOException {
        if (!authenticated) {
            socket.connect(server.toSocketAddress(), TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            http.bind(socket);
            authenticateServer();
            authenticated = true;
        }
        ClassicHttpRequest request = createRequest(method, path);
        request.setHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token);
        if (json != null) {
            request.setHeader(HttpHeaders.CONTENT_TYPE, ContentType.APPLICATION_JSON.getMimeType());
            request.setHeader(HttpHeaders.CONTENT_LENGTH, json.length);
            request.setEntity(new ByteArrayEntity(json, null));
        }
        writeMessage(request);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void authenticateServer() throws IOException {
        byte[] nonce = new byte[ServerProof.NONCE_BYTES];
        new SecureRandom().nextBytes(nonce);
        Endpoint client = Endpoint.of((InetSocketAddress) socket.getLocalSocketAddress());
        byte[] expectedProof =
                ServerProof.computeProof(token, nonce, client, server).getBytes(StandardCharsets.US_ASCII);
        ClassicHttpRequest request =
                createRequest("GET", ServerProof.PATH_PREFIX + HexFormat.of().formatHex(nonce));
        byte[] proof;
        try {
            writeMessage(request);
            proof = readResponse().readNBytes(expectedProof.length + 1);
        } catch (IOException exception) {
            // The exception's message may quote the server's text, which must not reach the terminal.
            throw new IOException(AUTHENTICATION_FAILURE, exception);
        }
        if (!MessageDigest.isEqual(expectedProof, proof)) {
            throw new IOException(AUTHENTICATION_FAILURE);
        }
    }

    private ClassicHttpRequest createRequest(String method, String path) {
        ClassicHttpRequest request = new BasicClassicHttpRequest(method, null, null, path);
        request.setHeader(HttpHeaders.HOST, server.toString());
        return request;
    }

    private void writeMessage(ClassicHttpRequest request) throws IOException {
        try {
            http.sendRequestHeader(request);
            http.sendRequestEntity(request);
            http.flush();
        } catch (HttpException exception) {
            throw new IOException("the request is not valid HTTP", exception);
        }
    }

    /** Returns the body of the next response. Another thread may write requests meanwhile. */
    InputStream readResponse() throws IOException {
        try {
            ClassicHttpResponse response = http.receiveResponseHeader();
            http.receiveResponseEntity(response);
            HttpEntity entity = response.getEntity();
            return entity == null ? InputStream.nullInputStream() : entity.getContent();
        } catch (HttpException exception) {
            throw new IOException("the response is not valid HTTP", exception);
        }
    }
}
