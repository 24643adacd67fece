package net.redwater.netdb.testbed.checker;

import java.util.List;

/**
 * When a silent floodfill is absent from routers' tables.
 *
 * @param possible the periods in which some table may lack it
 * @param certain the periods in which every table lacks it
 */
record Removals(List<Period> possible, List<Period> certain) {
    static final Removals NONE = new Removals(List.of(), List.of());
}
