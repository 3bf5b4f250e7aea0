/**
 * What the query API means: its routes, the answer that each query has at a snapshot, cursors, JSON and the tip
 * stream. Nothing here knows of sockets or threads.
 */
package tipfleet.serving.api;
