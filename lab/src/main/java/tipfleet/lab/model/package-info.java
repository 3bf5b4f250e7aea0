/**
 * What the right answer is to any query at any block of a synthetic ledger. It shares no code with the block file, the
 * store or the query server, and is compact enough for each load client to hold a full-size ledger of its own.
 */
package tipfleet.lab.model;
