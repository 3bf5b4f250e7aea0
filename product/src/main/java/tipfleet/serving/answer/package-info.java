/**
 * A request apart from its transport: a {@link tipfleet.serving.answer.Call} goes to a backend, and its outcome to a
 * recipient. HTTP connections and gateways' links are both recipients. Replicas and gateways share these types.
 */
package tipfleet.serving.answer;
