package stripewell;

/** The request may or may not have run. It is neither library's exception, so that neither takes it for a refusal. */
public final class UncertainException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UncertainException(Throwable cause) {
    super("UNCERTAIN the request may or may not have run (its last try got: " + cause.getMessage() + ")", cause);
  }
}
