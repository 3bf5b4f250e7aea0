/** What replicas and the feed exchange with the coordinator. Times are nanoseconds, on the clock that each field names. */
package tipfleet.protocol.message;
