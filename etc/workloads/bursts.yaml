# Wallets that all poll at once: three times the usual rate for the last 3 s of every 20 s.
rate: 5000
duration: 2m
bursts:
  - every: 20s
    lasts: 3s
    times: 3
