package net.redwater.netdb.fuzz;

import java.util.List;

/** A deterministic check of one input. Any exception that it throws is a finding. */
interface FuzzTarget {
    void checkInput(byte[] input);

    /** Returns the initial corpus. */
    List<byte[]> createSeedInputs();
}
