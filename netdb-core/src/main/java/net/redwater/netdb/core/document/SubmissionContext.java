package net.redwater.netdb.core.document;

/**
 * What the submitting router knows of the network.
 *
 * @param tableCurrent whether a recent poll has confirmed the table
 * @param split whether floodfills that could serve may be out of reach
 * @param supportedVersion the highest protocol version that three quarters of the floodfills speak
 */
public record SubmissionContext(boolean tableCurrent, boolean split, int supportedVersion) {}
