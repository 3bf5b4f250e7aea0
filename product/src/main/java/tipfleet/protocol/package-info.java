/**
 * The agreed-tip protocol, as pure state machines: events and the time go in, effects come out. Nothing here or in the
 * sub-packages does I/O, starts a thread, reads a clock or draws a random number, so the simulation runs this same code.
 */
package tipfleet.protocol;
