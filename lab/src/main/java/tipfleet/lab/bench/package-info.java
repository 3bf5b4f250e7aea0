/** The benchmark: a throw-away local fleet under a synthetic ledger and checked load, reduced to three numbers. */
package tipfleet.lab.bench;
