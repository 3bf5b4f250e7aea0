# The requests of the standard mix that never read the archive, however old the ledger is.
mix:
  transaction: 25
  tip: 22
  balance: 18
  balances: 2
  block: 7
keys:
  miss-percent: 0
  any-age-percent: 0
