/**
 * Batched attestation, which lets any floodfill answer lookups of a hot key as freshly as its replicas do. A proxy has a
 * read quorum sign the Merkle root of many clients' nonces once, and each client verifies the signatures itself.
 */
@NullMarked
package net.redwater.netdb.core.attestation;

import org.jspecify.annotations.NullMarked;
