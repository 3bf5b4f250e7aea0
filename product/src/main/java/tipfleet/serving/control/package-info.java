/** What replicas pass on between the coordinator and other nodes, over their query ports: merged polls, and the roster. */
package tipfleet.serving.control;
