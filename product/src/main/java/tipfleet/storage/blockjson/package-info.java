/** Blocks as JSON, the form in which outside publishers send them and {@code export} prints them. */
package tipfleet.storage.blockjson;
