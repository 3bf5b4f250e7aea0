/**
 * A request apart from its transport: a {@link tipfleet.serving.answer.Call} goes to a backend, and its outcome to a
 * recipient. HTTP connections and gateways' links are both recipients. A replica's backend, which answers from
 * snapshots, is here too.
 */
package tipfleet.serving.answer;
