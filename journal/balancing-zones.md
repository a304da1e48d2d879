# Balancing zones

## The problem
