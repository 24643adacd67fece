// The router reports totals. These functions derive a value from two of its states, or NaN if there is none.

export function computeRate(earlier, later, counterName) {
  const elapsedSeconds = (later.monotonic_ms - earlier.monotonic_ms) / 1000;
  return (later.counters[counterName] - earlier.counters[counterName]) / elapsedSeconds;
}

/** Estimates a quantile of the lookups between two states, interpolating within a histogram bucket. */
export function computeLatencyMillis(earlier, later, quantile) {
  const counts = later.latency_buckets.map((bucket, index) => bucket.count - earlier.latency_buckets[index].count);
  let rank = quantile * counts.reduce((sum, count) => sum + count);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const minSeconds = later.latency_buckets[index - 1]?.max_seconds ?? 0;
      const maxSeconds = later.latency_buckets[index].max_seconds ?? minSeconds;
      return 1000 * (minSeconds + ((maxSeconds - minSeconds) * rank) / count);
    }
    rank -= count;
  }
  return NaN;
}
