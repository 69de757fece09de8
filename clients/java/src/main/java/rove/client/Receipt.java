package rove.client;

/** An event's identity within its key. One that was dropped on the spot uses up its identity all the same. */
public record Receipt(String source, long seq, boolean dropped) {}
