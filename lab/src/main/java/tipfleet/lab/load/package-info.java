/**
 * The open-loop load client. It sends queries on a schedule that no slow answer can delay, spreads them over replicas
 * as a balancer would, and checks every answer against the model. Each thread has its own schedule, connections and
 * tallies.
 */
package tipfleet.lab.load;
