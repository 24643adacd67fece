package net.redwater.netdb.core.tunnel.link;

/** A cell keeps its {@code sequence} number, {@code role} and {@code redundancy} on all links. Its {@code body} has one of the {@link CellSizes}. */
public record Cell(int sequence, Role role, Redundancy redundancy, byte[] body) {
    /** How much of their redundancy budgets links spend on a cell. The origin chooses it, and answers repeat it. */
    public enum Redundancy {
        STANDARD,
        /** For the tunnels that are slow enough for one repair to reach the tail of lookups. */
        HIGH
    }

    public Cell withBody(byte[] newBody) {
        return new Cell(sequence, role, redundancy, newBody);
    }

    /** Tells links how quickly to repair a loss.  */
    public enum Role {
        /** Nothing waits for this cell. */
        BACKGROUND(0),
        /** A further cell of the same message follows. */
        FRAGMENT(1),
        /** Ends a request, to which a response is due, or ends that response. */
        LAST(2);

        final int code;

        Role(int code) {
            this.code = code;
        }
    }
}
