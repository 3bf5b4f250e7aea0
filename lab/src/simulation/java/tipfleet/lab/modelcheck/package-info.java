/**
 * Small models of the protocol's rules, each explored in every reachable state within some bounds. They share no code
 * with the product. Each has a list of flaws, which take one part of the rule away, and must then fail. The tests that
 * run them take {@code -Dmodels.full=true} for the large bounds, which need 24 GB and about an hour.
 */
package tipfleet.lab.modelcheck;
