/** The operator's side of credentials: the certificate authority, and the folders that it issues, rotates and revokes. */
package tipfleet.runtime.authority;
