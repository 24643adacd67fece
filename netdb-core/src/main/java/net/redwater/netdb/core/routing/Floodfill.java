package net.redwater.netdb.core.routing;

/** A member of the floodfill table. The earlier {@code optInTimeMillis} is, the more senior the floodfill. */
public record Floodfill(Contact contact, long optInTimeMillis) {
    public long getPosition() {
        return contact.getPosition();
    }
}
