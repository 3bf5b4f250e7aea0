# The standard mix on the full-size ledger, with every setting spelled out. docs/load.md explains them.
version: 1
rate: 20000
duration: 3m
warm-up: 20s
mix:
  transaction: 37
  tip: 22
  balance: 18
  balances: 2
  history: 11
  block: 10
  block-transactions: 0
keys:
  zipf: 0.99
  miss-percent: 15
  any-age-percent: 20
  next-page-percent: 10
ledger:
  seed: 1
  block-size: 25MB
  block-interval: 2s
  fork-percent: 5
  accounts: 50000000
