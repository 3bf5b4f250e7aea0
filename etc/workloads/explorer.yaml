# An explorer's lists, on a small, quick ledger that moves tokens and forks often.
version: 1
rate: 300
duration: 1m
warm-up: 2s
mix:
  transfers: 40
  logs: 20
  assets: 10
  history-count: 10
  history: 10
  transaction: 10
keys:
  next-page-percent: 50
  at-percent: 30
ledger:
  block-size: 100KB
  block-interval: 200ms
  fork-percent: 15
  accounts: 5000
  tokens: true
