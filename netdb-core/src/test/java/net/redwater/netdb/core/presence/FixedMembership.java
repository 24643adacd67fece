package net.redwater.netdb.core.presence;

import java.util.List;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.routing.FloodfillTable;

/** A table that is always ready and never changes. */
record FixedMembership(FloodfillTable table) implements MembershipView {
    @Override
    public FloodfillTable getTable() {
        return table;
    }

    @Override
    public List<FloodfillTable> getWriteTables() {
        return List.of(table);
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public boolean isIsolated() {
        return false;
    }

    @Override
    public void addListener(Runnable listener) {}
}
