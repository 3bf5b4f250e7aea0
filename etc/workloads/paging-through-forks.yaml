# Readers that follow every cursor, on a small, fast ledger that forks all the time.
rate: 2000
duration: 1m
mix:
  history: 60
  block-transactions: 30
  transaction: 10
keys:
  at-percent: 30
  next-page-percent: 90
ledger:
  block-size: 100KB
  block-interval: 250ms
  fork-percent: 30
