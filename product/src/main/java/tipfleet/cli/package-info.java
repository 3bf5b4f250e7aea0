/** The commands. Each turns options into settings and calls the part that does the work. */
package tipfleet.cli;
