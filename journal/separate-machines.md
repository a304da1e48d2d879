# The faster build on separate machines

## The questions

On one machine three nodes share a disk, which ends the headline near 50,000 uploads a second, and fifteen nodes would share 32 cores. So one machine cannot say:

1. What share of its own disk's rate does each of three nodes sustain on the headline, healthy and through a kill, beside 14aac4f5?
2. Do fifteen nodes in three zones sustain `country.toml`, also through the loss of a zone, and its burst?
