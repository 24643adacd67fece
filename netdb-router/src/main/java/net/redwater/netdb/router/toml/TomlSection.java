package net.redwater.netdb.router.toml;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tomlj.Toml;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** A TOML table that remembers which keys were asked for. Every getter throws {@link ConfigurationException}. */
public final class TomlSection {
    private final TomlTable table;
    private final Location location;
    private final Map<String, Optional<TomlValue>> requestedValues = new LinkedHashMap<>();

    TomlSection(TomlTable table, Location location) {
        this.table = table;
        this.location = location;
    }

    /** Returns the value of an optional key. */
    public Optional<TomlValue> find(String key) {
        return requestedValues.computeIfAbsent(
                key,
                unused -> Optional.ofNullable(table.get(List.of(key)))
                        .map(value -> new TomlValue(value, locateKey(key))));
    }

    /** Returns the value of a required key. */
    public TomlValue get(String key) {
        // The present keys are listed because the usual cause is a misspelling of the required one.
        return find(key)
                .orElseThrow(() -> createError(key, "required key is missing (present keys: " + table.keySet() + ")"));
    }

    /** Returns the table {@code [key]}, or an empty one if it is absent. */
    public TomlSection getSection(String key) {
        return find(key).map(TomlValue::asSection).orElseGet(() -> new TomlSection(Toml.parse(""), locateKey(key)));
    }

    /** Returns the tables {@code [[key]]} in file order. */
    public List<TomlSection> getSections(String key) {
        return getList(key).stream().map(TomlValue::asSection).toList();
    }

    /** Returns the elements of an array, or none if it is absent. */
    public List<TomlValue> getList(String key) {
        return find(key).map(TomlValue::asList).orElse(List.of());
    }

    public int getInt(String key, int min, int max, int defaultValue) {
        return find(key).map(value -> value.asInt(min, max)).orElse(defaultValue);
    }

    public long getLong(String key, long min, long max, long defaultValue) {
        return find(key).map(value -> value.asLong(min, max)).orElse(defaultValue);
    }

    public double getDouble(String key, double min, double max, double defaultValue) {
        return find(key).map(value -> value.asDouble(min, max)).orElse(defaultValue);
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        return find(key).map(TomlValue::asBoolean).orElse(defaultValue);
    }

    public long getDurationMillis(String key, long minMillis, long maxMillis, long defaultMillis) {
        return find(key)
                .map(value -> value.asDurationMillis(minMillis, maxMillis))
                .orElse(defaultMillis);
    }

    public <E extends Enum<E>> E getEnum(String key, E defaultValue) {
        return find(key)
                .map(value -> value.asEnum(defaultValue.getDeclaringClass()))
                .orElse(defaultValue);
    }

    /** Creates an error at {@code key}, or at this table if the key is absent, for rules that span several keys. */
    public ConfigurationException createError(String key, String problem) {
        return locateKey(key).createError(problem);
    }

    void rejectUnknownKeys() {
        for (String key : table.keySet()) {
            requestedValues
                    .getOrDefault(key, Optional.empty())
                    .orElseThrow(() -> createError(
                            key, "unknown key (valid keys: " + String.join(", ", requestedValues.keySet()) + ")"))
                    .rejectUnknownKeys();
        }
    }

    private Location locateKey(String key) {
        TomlPosition position = table.inputPositionOf(List.of(key));
        return location.resolveKey(key, position == null ? location.line() : position.line());
    }
}
