/** The tree of recent blocks, the tip and the settled log, as immutable values that every node keeps a copy of. */
package tipfleet.protocol.chain;
