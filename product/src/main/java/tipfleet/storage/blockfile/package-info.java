/**
 * The block file: one block, indexed and checksummed once by the feed, then copied and read unchanged by every replica.
 * Also the binary form in which fast publishers post blocks, and the rules that a block in any form must meet.
 *
 * <p>The file is a row of frames: length, payload, checksum (4). The length takes two bytes if its top bit is set,
 * which is how transactions under 32 KiB are written, and otherwise four. The checksum is the CRC-32C of length and
 * payload, mixed with the block's hash and the frame's position, so good bytes in the wrong place fail too. A
 * transaction's position and frame size therefore make a pointer: one ranged read gets the transaction and all that is
 * needed to check it.
 *
 * <p>The frames come in this order:
 *
 * <ol>
 *   <li>layout: {@code "TFBF"}, version (4), header, and the positions (4 each) of the {@code ethereum} frame, the
 *       account order, the account table's directory, the long histories and the hash index
 *   <li>positions: a position list of the transactions, with one more position for the end of the last
 *   <li>one for each transaction: index (varint), transaction
 *   <li>{@code ethereum}: the log filter, if any, and the block's member
 *   <li>account order: for each state in the account table, its place in the published list (varint)
 *   <li>long histories: a position list for each account that has over 48 transactions in the block
 *   <li>account table: pages, and then their directory
 *   <li>hash index: bucket count (4), each bucket's first entry and the end of the last (4 each), entries, a filter
 *   <li>from version 3, the exact index of logs and transfers, which {@link tipfleet.storage.blockfile.BlockEvents} describes
 * </ol>
 *
 * <p>A position list is frames of 64 positions (4 each), in rising order and padded with zeros. A filter is a Bloom
 * filter of 16 bits a key, with all of a key's bits in one 64-bit word.
 *
 * <p>The account table has an entry for each account that the block changes or that a transaction names, in order of
 * address. Pages hold about 1 KiB of entries: address (20), value length (1), value. The value starts with a varint,
 * which is twice the number of the account's transactions, plus one if its state follows. Then come the transactions'
 * positions, or the position of their list if there are over 48. The directory has the page count, the pages' positions
 * and first addresses, and a filter.
 *
 * <p>The hash index finds a transaction without repeating its hash. The hash, salted with the block's, picks a bucket
 * of about eight entries. An entry is a 16-bit tag and a position (4), and a reader compares the hash in each
 * transaction whose tag matches.
 *
 * <p>The log filter holds the addresses and topics of the block's logs, and {@code eth_getLogs} skips blocks by it.
 * {@link tipfleet.storage.blockfile.BlockMember} describes it in both versions.
 *
 * <p>A replica keeps the account table's directory and the hash index in memory while the block is recent. They take
 * about 3% of the file's size.
 */
package tipfleet.storage.blockfile;
