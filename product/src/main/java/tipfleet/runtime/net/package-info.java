/** How nodes reach each other: credentials, authenticated links for messages, and the internal HTTP APIs. */
package tipfleet.runtime.net;
