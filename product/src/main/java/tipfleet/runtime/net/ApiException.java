package tipfleet.runtime.net;

/** An HTTP error with a code: thrown by a handler to answer with it, and by the client that gets that answer. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    public ApiException(int status, String code, String message) {
        super(message);
        this.status = status;
        this.code = code;
    }

    public static ApiException badRequest(String message) {
        return new ApiException(400, "bad_request", message);
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }

    public boolean retryable() {
        return status == 429 || status == 503;
    }

    Body body() {
        return new Body(new Detail(code, String.valueOf(getMessage()), retryable()));
    }

    record Body(Detail error) {}

    record Detail(String code, String message, boolean retryable) {}
}
