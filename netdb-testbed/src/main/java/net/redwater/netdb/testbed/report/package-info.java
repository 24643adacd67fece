/** Mergeable results of a run, and their presentation as JSON, text, HTML and SVG. docs/reports.md lists the fields. */
@NullMarked
package net.redwater.netdb.testbed.report;

import org.jspecify.annotations.NullMarked;
