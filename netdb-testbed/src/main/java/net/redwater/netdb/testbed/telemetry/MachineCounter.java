package net.redwater.netdb.testbed.telemetry;

/** A quantity of a {@link MachineSample}. The kernel's times are those of the cores that the process may use. */
public enum MachineCounter {
    ELAPSED_MICROS,
    /** The elapsed time multiplied by the number of cores. */
    CORE_MICROS,
    USER_MICROS,
    /** System calls and interrupts. */
    KERNEL_MICROS,
    /** Idle while a task waits for the disk. */
    DISK_WAIT_MICROS,
    /** Runnable, but not scheduled by the hypervisor. */
    STOLEN_MICROS,
    IDLE_MICROS,
    /** Datagrams that the kernel discarded, mostly because a socket's buffer was full. */
    UDP_DROPS,
    PROCESS_CPU_MICROS,
    EVENT_LOOP_CPU_MICROS,
    GC_PAUSE_MICROS,
    TIMER_PROBES,
    /** The sum over {@link #TIMER_PROBES}. */
    TIMER_LAG_MILLIS,
    MAX_TIMER_LAG_MILLIS;

    /** Returns the value for two intervals together. */
    public long combineValues(long first, long second) {
        return this == MAX_TIMER_LAG_MILLIS ? Math.max(first, second) : first + second;
    }
}
