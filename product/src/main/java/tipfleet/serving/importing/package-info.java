/**
 * Keeps a replica's store in step with the chain.
 *
 * <pre>
 * chain -> Importer -> BlockImports -> Fetcher -> relay or archive -> store
 *              '-----> SettleLoop -> store
 * </pre>
 */
package tipfleet.serving.importing;
