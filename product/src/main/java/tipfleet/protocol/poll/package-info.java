/**
 * How a read learns the tip. A front, which is a gateway or a replica that is asked directly, asks the coordinator nodes
 * which tip they have started. The same reply from most of them is a proof that trusts no clock. With it they grant a short
 * lease, under which a reading of any other machine's clock is a proof too.
 */
package tipfleet.protocol.poll;
