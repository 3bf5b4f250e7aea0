/** Who asks, what that costs, whether their quota allows it, and what it waited for. */
package tipfleet.serving.usage;
