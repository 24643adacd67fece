package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.SigningKeyPair;

/** The private keys of a record's owner. All of them derive from one secret seed. */
public sealed interface Identity permits RouterIdentity, ServiceIdentity {
    int SEED_BYTES = 32;

    byte[] seed();

    SigningKeyPair signingKeyPair();

    /** Returns what others look up to find this owner's record. */
    LookupTarget getLookupTarget();
}
