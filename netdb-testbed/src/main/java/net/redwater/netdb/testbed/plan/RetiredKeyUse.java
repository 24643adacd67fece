package net.redwater.netdb.testbed.plan;

import net.redwater.netdb.testbed.scenario.Interval;

/** An interval during which one router publishes a service with a delegated key that the owner has replaced. */
public record RetiredKeyUse(int routerIndex, int serviceIndex, Interval interval) {}
