package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import net.redwater.netdb.router.ListedFloodfill;

/** The JSON form of a router's floodfill table. */
final class FloodfillsJson {
    private FloodfillsJson() {}

    static ObjectNode encodeFloodfills(List<ListedFloodfill> floodfills) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode entries = json.putArray("floodfills");
        for (ListedFloodfill floodfill : floodfills) {
            ObjectNode entry = entries.addObject()
                    .put("key", floodfill.key().toString())
                    .put("udp", floodfill.endpoint().toString())
                    .put("opted_in_at", ResultJson.formatTime(floodfill.optedInAt()))
                    .put("senior", floodfill.senior())
                    .put("candidate", floodfill.candidate())
                    .put("reply_state", floodfill.replyState().name().toLowerCase(Locale.ROOT))
                    .put("clustered", floodfill.clustered());
            StatusJson.encodeVersions(entry, floodfill.versions());
        }
        return json;
    }
}
