/**
 * Lets a gateway stand where an Ethereum node does, by sending what replicas cannot answer to a real one. {@code
 * UpstreamMethods} sorts the calls, and {@code SplitRequest} answers a request that has some of each kind.
 */
package tipfleet.serving.upstream;
