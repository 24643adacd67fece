/** The network document, which the operators sign offline: its format, its spread, and the changes of parameters that it schedules (R19). */
@NullMarked
package net.redwater.netdb.core.document;

import org.jspecify.annotations.NullMarked;
