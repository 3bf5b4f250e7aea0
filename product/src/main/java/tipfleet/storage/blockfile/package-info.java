/**
 * The block file: one block, indexed and checksummed once by the feed, then copied and read unchanged by every replica.
 * Also the binary form in which fast publishers post blocks, and the rules that a block in any form must meet.
 */
package tipfleet.storage.blockfile;
