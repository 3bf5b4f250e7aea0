/** Links between replicas, on which one searches the sealed history that another keeps. */
package tipfleet.serving.peer;
