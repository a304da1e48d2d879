# NOISE-1. The noise of the private example had only 32 secret bits

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** PyTorch gave the same noise for a seed and for its low 32 bits. Whoever tried them all could take the noise out.

**Cause.** `torch.manual_seed` cuts the seed for its Mersenne Twister.

**Fix.** `examples/private_site.py` fills the generator's whole state from `secrets`. A teacher that was trained earlier keeps its weak noise, and a new one would spend the budget again.

**Test.** `test_the_noise_of_a_private_site_follows_from_no_short_seed`.
