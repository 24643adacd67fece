package net.redwater.netdb.router.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import java.util.Map;

/** An error that is reported with a specific HTTP status. Its body is a failed result, like that of any other error. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient HttpResponseStatus status;
    private final transient Map<String, String> headers;

    ApiException(HttpResponseStatus status, String message) {
        this(status, message, Map.of());
    }

    ApiException(HttpResponseStatus status, String message, Map<String, String> headers) {
        super(message);
        this.status = status;
        this.headers = headers;
    }

    static ApiException createUnknownPath() {
        return new ApiException(HttpResponseStatus.NOT_FOUND, "unknown path; /openapi.yaml lists the operations");
    }

    ApiResponse toResponse() {
        String resultStatus = status.codeClass() == HttpStatusClass.SERVER_ERROR ? "UNAVAILABLE" : "REJECTED";
        return CompleteResponse.ofJson(status, ResultJson.encodeError(resultStatus, String.valueOf(getMessage())))
                .withHeaders(headers);
    }
}
