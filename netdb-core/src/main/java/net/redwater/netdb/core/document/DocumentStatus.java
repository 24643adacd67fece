package net.redwater.netdb.core.document;

/**
 * A router's network document.
 *
 * @param version 0 if there is none
 * @param nextChangeMillis the Unix time of the next change of the parameters, or 0 if none is scheduled
 * @param settled whether all changes are known to have reached every router that can operate
 */
public record DocumentStatus(boolean hasOperators, int version, long nextChangeMillis, boolean settled) {
    public static final DocumentStatus NO_OPERATORS = new DocumentStatus(false, 0, 0, true);
}
