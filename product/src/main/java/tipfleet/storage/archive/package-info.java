/** The fleet's archive: immutable objects in a folder or an S3 bucket, guarded by a marker with the fleet's id. */
package tipfleet.storage.archive;
