/** Mergeable results of a run, and their presentation as JSON, text, HTML and SVG. See docs/reports.md. */
@NullMarked
package net.redwater.netdb.testbed.report;

import org.jspecify.annotations.NullMarked;
