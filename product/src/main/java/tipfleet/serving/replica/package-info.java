/**
 * The replica node: the threads and files around the protocol's pure decisions.
 *
 * <pre>
 * coordinator links -> SessionHost -- chain --> Importer -> Fetcher -> relay -> store
 *                          |   ^--- holdings ------'  '---> Merger -> store
 *                          '-- permit -> Gate <- query server
 * </pre>
 */
package tipfleet.serving.replica;
