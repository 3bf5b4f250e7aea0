/**
 * The public port of a replica or a gateway: HTTP connections, their limits and their turns. What a request means is
 * in {@link tipfleet.serving.api}, and whether it may be answered now in {@link tipfleet.serving.admission}.
 */
package tipfleet.serving.http;
