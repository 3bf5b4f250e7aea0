/**
 * The feed node: takes published blocks, encodes each once, stores it, registers it with the coordinator and hands it
 * to the relay. It keeps nothing that cannot be rebuilt.
 */
package tipfleet.ingest.feed;
