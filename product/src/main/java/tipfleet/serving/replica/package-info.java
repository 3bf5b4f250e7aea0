/**
 * The replica node: the threads and files around the protocol's pure decisions.
 *
 * <pre>
 * coordinator links -> SessionHost -- chain --> Importer (in serving.importing) -> store
 *                          |   ^--- holdings ------'
 *                          '-- permit -> Gate <- query server
 * </pre>
 */
package tipfleet.serving.replica;
