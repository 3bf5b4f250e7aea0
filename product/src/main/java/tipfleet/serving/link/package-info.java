/**
 * The link between a gateway and a replica: one connection with many calls outstanding, answered in any order. {@link
 * tipfleet.serving.link.LinkFrames} has the format.
 */
package tipfleet.serving.link;
