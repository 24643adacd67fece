package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.routing.RoutingKey;

/** What a replica is asked to attest to: its version of {@code routingKey}, at a time when {@code merkleRoot} existed. */
public record Challenge(RoutingKey routingKey, byte[] merkleRoot) {}
