/** The commands that need a made-up ledger or a local fleet. */
package tipfleet.lab.cli;
