/** Gets what queries lack from owners, history hosts and the archive, for a replica or a gateway, and encodes it for their links. */
package tipfleet.storage.needs;
