package rove.client;

/**
 * A client's counters, of which {@code emitted} is always {@code acked + conflicts + dropped + buffered}.
 *
 * @param emitted the events that it was given
 * @param acked those that the cluster has stored
 * @param conflicts those whose identity was used with other content
 * @param dropped those that were given up
 * @param buffered those that wait for an answer
 * @param refused the dropped events that a node refused
 * @param filtered the dropped events of which only the key was kept
 * @param forgotten the times that causal context was lost
 */
public record Stats(
    long emitted, long acked, long conflicts, long dropped, long buffered, long refused, long filtered, long forgotten) {}
