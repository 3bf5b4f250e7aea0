/**
 * How a read learns the tip without trusting any clock. A front, which is a gateway or a replica that is asked directly,
 * asks the coordinator nodes which tip they have started. The same reply from most of them is a proof.
 */
package tipfleet.protocol.poll;
