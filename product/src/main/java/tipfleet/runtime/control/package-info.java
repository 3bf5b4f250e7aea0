/**
 * The coordinator as others see it: the links that replicas and the feed keep to its nodes, and its admin API with a
 * client.
 */
package tipfleet.runtime.control;
