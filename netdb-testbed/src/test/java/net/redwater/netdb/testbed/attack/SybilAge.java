package net.redwater.netdb.testbed.attack;

/** How long Sybils have been running when they attack. Honest floodfills are 1 to 365 days old. */
enum SybilAge {
    /** On probation. */
    FRESH("aged = false"),
    /** Just established, and younger than every honest floodfill. */
    AGED("aged = true"),
    /** Among the oldest third. */
    SENIOR("aged = true, age = '330d'");

    private final String eventKeys;

    SybilAge(String eventKeys) {
        this.eventKeys = eventKeys;
    }

    String getEventKeys() {
        return eventKeys;
    }
}
