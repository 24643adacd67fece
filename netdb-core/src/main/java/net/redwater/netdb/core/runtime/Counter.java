package net.redwater.netdb.core.runtime;

/** A count that only grows. Read and written on the router's thread. */
public final class Counter {
    private final String name;
    private final String help;
    private long value;

    Counter(String name, String help) {
        this.name = name;
        this.help = help;
    }

    public void increment() {
        value++;
    }

    public String getName() {
        return name;
    }

    public String getHelp() {
        return help;
    }

    public long getValue() {
        return value;
    }
}
