/** The publisher's side of the feed's API: a client that retries, and the answers that it gets. */
package tipfleet.ingest.publish;
