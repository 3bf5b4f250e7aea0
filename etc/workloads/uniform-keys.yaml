# The standard mix with no hot keys, so that no cache can help.
keys:
  zipf: 0
  any-age-percent: 100
